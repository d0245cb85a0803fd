# An exit that lacked CPU time lost hundreds of links, and refused after 2 s (open)

**Found by** [the run of 6,500 relays](../punctual-paths.md). Of 1,504 links with a false teardown, 1,203 ended on one machine whose host withheld most of its time, and 789 at one exit there. That exit's writes waited for up to 6 s.

**Cause.** Its daemon ran too rarely to send heartbeats, while its kernel kept acknowledging.

**Why no timer fixes it.** To a neighbour, that is exactly a process that has been paused: TCP acknowledges, and no byte follows. P2 requires a teardown within 5 s of a pause, so a daemon that is silent for 6 s must lose its links.
A heartbeat from a thread of higher priority, or from the kernel, would hide a stuck data path from the same promise. Nor can a process refuse a request before it has run.

| Silence | Outcome |
|---|---|
| Up to 2.25 s | Tolerated: the link's 3 s, less a heartbeat interval |
| 2.25 to 5 s | Torn down. The 1.7 s between that timeout and P2's limit are what [two further faults in turn](../teardown-deadlines.md#options) can add |
| Over 5 s | P2 requires the teardown |

**What has improved.** The teardowns by probes are gone, in which the shorter stalls of several hosts added up. See [deadlines](../teardown-deadlines.md#results). We have not repeated the large run.

**Not built.** A link with at most one node beyond it could wait 3.75 s instead of 3. But a middle cannot tell an exit from the third hop toward a service, behind which are four more nodes.

**Test.** `late-hosts` stalls hosts for up to 2 s in a row, and is expected to lose links.

Cost: none. Streams resume once the exit runs again.
