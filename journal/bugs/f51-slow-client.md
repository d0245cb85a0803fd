# F51: a client that fills its slow downlink

**Found by** the release sweep. On 0.2.0, `slow-client` added 160-1,430 ms in every run.

**State.** The [downlink estimator](../downlink-estimator.md) fixed the regression: the 40 runs of its [sweep](../release-0.2-sweep.md) had a median of 25 ms.
One of them collapsed, with 949 ms, and that is **not fixed**.

**Attempt.** We tried to reproduce the collapse, which began as the load did. It showed in none of 12 runs on 6 new seeds and both kernels: 25-29 ms in
four full runs, and 24-37 ms in eight shortened ones after the fixes of F49 and F50. The suspect is still the 5 s window of a link's base delay, which absorbs a queue that
stands for longer. We did not change it blindly: a base that cannot rise takes a longer route for a queue, and nothing would have shown the change to help.

Ten more shortened runs, after the fixes to shared circuits and slow uplinks, added 24 to 35 ms.

**Test.** `slow-client` is an expected failure of `scripts/check-promises`, which reports its outcome.

Ten further shortened runs, on five unused seeds, added 24 to 39 ms. The collapse has still not recurred.
