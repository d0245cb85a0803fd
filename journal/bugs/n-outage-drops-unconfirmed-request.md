# An outage of the client lost the responses to requests that were just opening

**Found by** an independent model's test of the clients. A cut or pause of 35 s began between ten POSTs and their `Opened`. The server ran each, and the exit acknowledged its response; 40 of 40 applications got a reset.

**Cause.** The pool gave the resume timeouts only to a stream that had opened. One with early data kept the 30 s of an open, which count time offline and suspended, although its far end keeps it for 15 minutes.

**Fix.** A detachment already says whether the stream has sent data. From then on it has an open stream's timeouts, and waits at an endpoint's taken address too.
After a pause the timers run before any teardown is read, so an attached request gets 5 s more.

**Wrong guess.** Those 5 s first applied only while the stream's group had a circuit. The circuit's end can precede the stream's detachment, and the pause still lost 10 of 10.

**Tests.** `request_that_has_sent_data_survives_an_outage_or_pause_of_its_client` and `request_that_has_sent_data_gets_the_resume_timeout_of_its_far_end` fail without the fix.

**After.** One run each: 10 of 10 responses after the cut, 10 of 10 after the pause, and 30 of 30 with SOCKS5 early data and plain HTTP to slow names, slow servers and endpoints.

**Cost.** If the far end falls silent in that window, such a request's reset takes 55 s or 15 minutes, not 30 s.

A request that the far end had never received was still reset after 100 s, until [a later fix](n-late-confirmation-resets-request.md#requests-that-arrived-after-100-s).
