# An unused guard link made an outage count as time online

**Found by** an independent model's test of the core. Guards restarted, one reached its quota or dropped its role, or the user excluded one. 30 s later the client was cut off for 75 s, and lost 4 of 4 streams after 55 s.

**Cause.** The client was online while it had any link to a guard. A link without circuits has no heartbeats, and lasts for 120 s.

**Fix.** Only a connected guard that builds may use counts. A waiting stream builds through it, so that link does time out.

**Test.** `unused_link_to_a_former_guard_does_not_hide_an_outage` failed before. The reproduction script now loses 0 of 4 streams for the three triggers that we reran.

**Cost.** While no guard serves the client, its streams do not time out. `status` still shows the unused link as connected.

**A second way**, found by an independent model's test of this fix. If one guard was also the only exit, it had no link and counted as working. With the other down, the error was "no path", which counts as online: 4 of 4 streams were reset in 5 of 5 runs.
Never counting that error would keep such streams for good when the guard has really died. So while streams lack a route and a guard is down, the client connects to its unused guards every 5 s, and the guard closes those idle links after two minutes.
`guard_that_conflicts_with_the_exit_does_not_hide_an_outage` failed before.
