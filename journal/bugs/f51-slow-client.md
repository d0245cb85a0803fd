# F51: a client that fills its slow downlink

**Found by** the release sweep. On 0.2.0, `slow-client` added 160-1,430 ms in every run.

**State.** The [downlink estimator](../downlink-estimator.md) fixed the regression: the 40 runs of its [sweep](../release-0.2-sweep.md) had a median of 25 ms.
One of them collapsed, with 949 ms. The usual start of that collapse is fixed. The slow recovery from any overflow is **not fixed**.

**Reproduction.** 32 runs after that sweep added 24-39 ms. Then 4 of 40 shortened runs on `07643c0` added 334-797 ms (seeds 91001-91020, both kernels,
median 28 ms). It is no recent regression: a build without the latest changes to the downlink's and the uplink's estimators added 554 ms in one run of 18.
Neither a FIFO of 250 ms (9 runs) nor three fast clients on a guard of 12 Mbit/s (18 runs) showed it.

## Trace

In all five failed runs, the client's FIFO of 500 ms overflowed within 2 s of the load's start. We traced the link's estimator in three further overflows.

1. Early in the load, several heartbeats arrive together, which `LinkDelay` takes for a loss recovery of about 100 ms. The failed runs' FIFOs had dropped nothing by then.
2. It then ignores every heartbeat with more than half of that delay. The queue grows past this, so **no sample appeared for 1.35, 1.85 and 2.2 s**.
   Meanwhile the link was unlimited, or its limit stayed at 214 and 179 kB/s on a line of 125 kB/s. The FIFO overflowed.
3. In one trace, real recoveries then gave samples of 750 ms and pauses in the input. The estimator took these for a finished drain, and accepted a base delay
   of 600 ms. The base followed the delay down to 209 ms, where the threshold was 126 ms, and the next probe filled the FIFO to 409 ms. That took over 5 s to decay.

The earlier suspect, the 5 s of `BASE_DELAY_WINDOW`, was a wrong guess for this trace: the samples still showed the whole queue. The base that absorbed it was `QueueDetector`'s.

## Fix of step 2

A late heartbeat that arrives alone needs a lost packet of its own. Each one that follows another now spends the link's credit for recoveries, so a slow
link's samples resume after about four heartbeats. A link above 2 MB/s earns that credit as fast as heartbeats spend it.

| `slow-client`, shortened, in virtual time | Before | After |
|---|--:|--:|
| Runs with 400 ms in the FIFO in the load's third second | 8 of 76 | 0 of 47 |
| Runs above 50 ms after a warm-up of 6 s | 5 of 58, up to 797 ms | 0 of 11 |
| Runs above 50 ms after a warm-up of 3 s | 1 of 18, with 60 ms | 2 of 36, with 51 and 170 ms |

| Other scenarios: added p99 in ms, with 6 s of warm-up | Runs of each | Before | After |
|---|--:|--:|--:|
| `client-downlink` | 3 | 1.8-3.5 | 2.0-3.0 |
| `many-links` | 3 | 12-13 | 12-15 |
| `symmetric-relay` | 3 | 14-21 | 14-21 |
| `distant-links` | 10 | 20-382, four above 50 | 15-251, three above 50 |
| `relay-downlink` | 9 | 4.8-9.3 | 5.6-9.2 |
| `relay-downlink`: Jain index | 9 | 0.70-1.00, three below 0.95 | 0.85-1.00, six below 0.95 |
| `single-download:200ms-lossy`, at full length: Mbit/s | 3 | 3-42 | 13-57 |

## Open

- Step 3 is unchanged. The run with 170 ms overflowed once, and kept 80-180 ms queued for 2 s afterwards.
- With three fast clients and three downloads on a guard of 5 Mbit/s, 7 of 18 runs before the fix added 87-299 ms, from a queue 9 s or more into the load.
  We did not find its cause, and did not repeat these runs after the fix.

**Tests.** `a_queue_that_grows_after_one_recovery_is_visible` failed without the fix. `slow-client` stays an expected failure of `scripts/check-promises`, which reports its outcome.
