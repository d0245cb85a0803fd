# A client's shutdown was reported as "connection refused"

**Found by** an independent model's test of the clients. Requests that were pending at SIGTERM got reply 5 or 502, 80 of 80.

**Cause.** The data path ends unopened streams with `ConnectionReset`, which the proxy takes for the destination's.

**Fix.** During a shutdown the proxy reports that error as "the client is shutting down". The script gives reply 1 or 503 for 40 of 40.

The new test then failed in 3 of 48 runs on busy cores, with no reply at all: the shutdown cancelled the task that was about to write it. The shutdown now waits for that.

**Test.** `request_that_is_pending_at_a_shutdown_names_that_cause`. **Cost.** A server's own reset during the shutdown gets the same text.
