# Sessions and transfers stayed slower after a fault

**Found by** `random-fault`: 30 of 300 networks did not recover, and 10 of 38 on a release build.

**Cause.** A false stall at the start of the load had left sessions on a shorter route than their home route. The fault sent them home for good. And a transfer never returned after a stall of over 4 s.

**Fix.** Sessions return from a shorter route too, and such a transfer tries its route after about two minutes. [Home routes](../home-routes.md#sessions-that-stayed-on-a-shorter-route) has the alternative and the figures.

**Tests.** `a_session_does_not_stay_on_the_shorter_route_of_its_other_guard` and `transfer_rarely_tries_a_route_that_has_been_slow`. Both fail without the fix.

**Cost.** A session loses the shorter route that a stall had given it by chance, which was up to 100 ms in these networks, and makes one more move.
