# Pending connects evicted absent clients' sessions, and delayed other requests

**Found by** an independent model's test of the core, with requests to a host that drops SYNs.

| How it showed | Cause | Fix |
|---|---|---|
| An exit that was 4% full reset the sessions of a client that had been offline for 60 s | Any refusal of a stream made it give up detached streams, even that for one circuit's share | Only a shortage of the whole node does |
| Aborted requests delayed the same user's others by up to 22 s | A connect kept two descriptors for 20 s after its stream's reset | It checks its stream every second, and ends with it |
| A full exit kept another user waiting for 17 s, beside an idle exit | It answered `busy` whenever two streams were connecting, expecting their descriptors back | It answers `overloaded` if most connects are over 1 s old |

We poll because nearly every connect ends within a second, and a notification would cost each stream another message between threads.

**Tests.** `one_circuit_at_its_share_makes_the_exit_give_up_no_streams` and `slow_connects_make_no_request_wait_and_end_with_their_streams`.

**After.** Reset sessions went from 4 of 4 to 0, the user's late requests from 9 and 13 of 30 to 0, and the other user's from 6 of 7 to 0. One run of each script after the fix.

**Cost.** A sole exit or an endpoint that is full of slow connects now refuses a request that it would have served seconds later. In the first seconds of such a burst, a request can still wait.
