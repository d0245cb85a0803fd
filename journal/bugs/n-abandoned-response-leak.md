# Some abandoned plain HTTP requests were never released

**Found by** an independent model's test of recent fixes: 9 to 47 of 3,000 streams stayed open if the application left just before the response and the server's close.

**Cause.** The proxy reports a departure by resetting its internal socket. If the server's FIN had already arrived there, both directions had ended, and the close sent no reset. The stream acknowledged nothing any more, and no timer ran.

**Fix.** After any departure, the end of the input fails the socket. That had applied only to an orderly one.

**Test.** `stream_is_released_if_its_end_of_file_follows_the_departure_of_its_application` failed before. The reproduction script leaks 0 of 3,000 in one run. There is no cost.
