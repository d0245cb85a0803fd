# One failed relay on both routes stalled a service's streams until the teardown

**Found by** `service-faults`, whose longest gaps were 3.4 to 4.1 s in three of three runs.

**Why routes overlap.** A route has six relays. The client knows neither the service's guard nor its vanguard, and must not avoid its own as gateways, since the service would notice. So only the repair can be faster.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A transfer whose standby did not answer counted as sound, so nothing was built | Two builds race, and the first to join takes the streams |
| An upload times no probes, and the service's request was lost with the standby | A [deadline](../teardown-deadlines.md) stalls it. That holds for exits and endpoints too |
| If one relay is the client's guard on one route and the service's on the other, only one of the four pairings of guard and group works | The two builds take the pairings that have not stalled |
| Builds kept using a guard whose heartbeats had stopped, until they filled the lane | During a stall, circuits and builds through a silent guard or vanguard are given up |
| After four failed builds the lane waited | It tries six |

In a variant of `service-faults` with a pause or cut of 4 s every 5.5 s, five seeds had longest gaps of 3.2 to 3.7 s before, and 1.2 to 1.5 s with the first three fixes.
One later run of it still had 3.3 s, for an upload whose last cell had been a receipt. A deadline now stalls that too.

| Longest gap of each run, s | Before | After |
|---|--:|--:|
| `service-shared-guards` | 3.5, 3.7 | 1.2 to 1.4 in nine runs |
| `service-faults:address-change-transfers` | 3.5, 3.5 | 1.4, 1.2 |
| `service-faults` | 3.4, 3.9, 4.1 | 1.0 to 1.4 in seven of ten fresh seeds; 3.5, 3.7 and 5.4 |

Nine of those ten passed every check. In the tenth, one of the service's guards had been replaced by an empty relay, and the other was then killed. A service takes no further guard for an hour, so its streams waited for the restart, and an open failed.
The 3.7 s also came at a guard's cut after the loss of another, and sessions do not use the [reserves for a silent last guard](n-last-guard.md). We did not trace that run or the 3.5 s.

**What remains.** An upload learns of the fault from a heartbeat, after 0.85 s, and a join and a move take 0.4 s more.

**Test.** `service-shared-guards`, which missed its target in both runs without the fixes.

**A mistake of the checker.** It reported recoveries of 6 to 9 s in three of ten runs, old and new. The stream had moved onto a circuit after that circuit's cut had ended, and left it for the next fault.
All the time since the first fault was charged. Such a wait now counts from the stream's arrival.

Cost: a stalled transfer starts two joins instead of one.
