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

**A mistake of the checker.** It reported recoveries of 6 to 9 s in three of ten runs, old and new. The stream had moved onto a circuit after that circuit's cut had ended, and left it for the next fault.
All the time since the first fault was charged. Such a wait now counts from the stream's arrival.

Cost: a stalled transfer starts two joins instead of one.
