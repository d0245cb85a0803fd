# A slow guard estimated its uplink at Tbit/s, and admitted without a limit

**Found by** an independent model's test. One client repeated 12 downloads through guards of 3 Mbit/s, under 1 ms away. Their estimates reached 6.5 Gbit/s to 4.7 Tbit/s, and 1,000 of 1,000 further streams were admitted.

**Cause.** On a path shorter than a tick, any recent wait for the pacer counts as load. The timer for that was also set by a wait for the *peer's* announced rate. So the ramp accelerated for as long as the client was the limit.

**Fix.** Only the pacer's own waits count. That alone left estimates of up to 21 Mbit/s, since the shaper passes short bursts, and 429 streams were admitted.
So the capacity now exceeds its confirmed value only as far as acknowledged bytes or pulses have proved.

| The independent script | Highest estimate | Circuit capacity once measured | Admitted of 1,000 |
|---|--:|--:|--:|
| Before, in the independent test | 4.7 Tbit/s | Up to 111,000 | 1,000 |
| The first change, one run | 21 Mbit/s | 106-722 | 429 |
| With a draft of the second, one run | 17 Mbit/s | 104-118 | 183 |

The independent control admitted 163. On such a path the pacing rate, and its metric, can still exceed the line while only short bursts use it. Its next queue corrects that.

**Tests.** `wait_for_the_peers_rate_is_no_load_on_the_pacer` and `bursts_that_raise_the_rate_do_not_raise_the_capacity`. The second was seen to fail without its fix.

**Cost.** A line that has become faster admits more only once it has carried more.
