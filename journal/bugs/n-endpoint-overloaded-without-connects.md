# An endpoint answered `Overloaded` while it held no connect (open)

**Found by** one of three full test runs, in `slow_connects_make_no_request_wait_and_end_with_their_streams`. The first refusal came while the endpoint had no more descriptors than when idle.

**Attempts.** None of these reproduced it:

| Guess | Runs | Result |
|---|--:|---|
| The refusal precedes the connects' descriptors | 400, 100 at a time on eight cores | 60 to 76 descriptors at each refusal, against 2 when idle |
| A late event loop | 40, with a stop of 0.5 s before the requests | All passed |
| The circuit had become unused, and was not readmitted | 121, with a wait of 0 to 3 s | All passed |

**Cause.** Unknown. A connect that fails for lack of a host's resource, such as a source port, gives the same answer, and other tests ran beside this one. That was not tried.
The assertion is unchanged, but now prints the endpoint's status with its counts of refusals.
