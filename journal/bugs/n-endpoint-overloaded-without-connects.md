# A burst of requests was refused although most of it fitted

**Found by** one of three full test runs, in `slow_connects_make_no_request_wait_and_end_with_their_streams`. An endpoint answered `Overloaded` while it had no more descriptors than when idle.

**Wrong guesses.** None of these reproduced it:

| Guess | Runs | Result |
|---|--:|---|
| The refusal precedes the connects' descriptors | 400, 100 at a time on eight cores | 60 to 76 descriptors at each refusal, against 2 when idle |
| A late event loop | 40, with a stop of 0.5 s before the requests | All passed |
| The circuit had become unused, and was not readmitted | 121, with a wait of 0 to 3 s | All passed |
| A control plane that is late, by a task that blocks its thread | 27 | All passed. The same thread also made the requests, so they did not pile up |

**Cause.** Every run printed the same `queue_memory`, 294,912 bytes. The limit for admission was 311,220 with 60 streams, and falls by 12 kB with each further one.
A worker creates and charges a stream when its request arrives, and the control plane decides later, by the node's load at that time. That load included all requests that were still waiting.
So a burst that is larger than the room lost its *first* requests, and sometimes all. With a sleep before the first decision and 62 or more requests, the endpoint refused while it held nothing, in 3 of 8 runs.
The test's 60 requests leave a margin of one 16 kB buffer. Which buffer took that in the failed run is not known, since it kept no status.
Exits, stores and hidden services decided in the same way.

**Fix.** The worker notes with each request whether the streams and requests before it have left room. The control plane refuses for memory only if they have not, and if there is still none.

Subtracting the number of undecided requests from the totals was rejected on paper: requests that their client cancels would be subtracted twice, so a flood of them could raise the limit.

**Test.** `later_requests_of_a_burst_take_no_memory_from_the_first` makes 120 requests wait together. Without the fix the first was refused in 10 of 10 runs, and all 120 in two. With it, 120 of 120 runs pass.

Cost: one copy of the memory totals for each request.
