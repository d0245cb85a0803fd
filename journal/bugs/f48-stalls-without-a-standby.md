# F48 and finding 25: stalls of seconds where no standby can serve

## A draining exit: fixed

**Found by** an independent model's test of faults. After an exit's SIGTERM, the second pause of a middle stalled a stream for 2.99 s. After: 0.09 s.

A draining exit admits no standby, and a stalled group built its next circuit as a normal one, which is refused too. So the streams waited for the teardown. A stalled group with open streams now
builds as a resume. The client still declares that only to a hop that has refused. Test: `stalled_stream_without_a_standby_resumes_at_a_relay_that_admits_only_resumes`, which failed with 30 of 30 seeds before.
Cost: a false stall can use a full relay's move reserve.

## Both guards: open

**Found by** the [large network](../whole-network.md), with up to 6 s. On loopback, with one guard killed and the other then paused, the stall is 2.8 s: the link's timeout, and almost nothing else. On long routes the
reconnect, the test of the local network and a build add their round trips.

| Option | Verdict |
|---|---|
| Contact a third guard when the circuits stall | A pause of 2 s, a short local outage or an exit that stalls the circuits would then draw one. The threat model rules out all three |
| Keep a standby through a third guard while one is down | Every restart of a guard would show the client to a third, although one works |
| Test the local network during the stall | Shows the client to an authority while its guard works, which is F22 |

Each meets P4 only by breaking a security promise. We built the first as an experiment: a stalled group without a sound circuit marked its guard as down and took a substitute at once.
The stall fell from 2.8 s to under 1 s in 3 of 3 runs, so the link's timeout is the whole cause. But the client cannot tell which hop stalls a circuit, so any exit or middle
could have shown it to further guards, and we discarded the change. Two pool tests of failover failed with it, and no test of guard selection did.

`stream_progresses_within_a_second_when_its_last_guard_is_paused` is expected to fail.

Once, on a loaded machine, that test did not fail as expected. We could not repeat that in 48 runs, with eight at a time on two cores, but found a race that would explain it.
`SIGSTOP` goes to one thread, and the others run until that one is scheduled. With a main thread of low priority, a small program still answered after 170 of 200 signals.
The tests now wait until all threads have stopped.

## A position at `max_circuits` (finding 25): open

**Found by** the [promise check](../promise-check-release.md). With the only middle at `max_circuits` and a guard paused, a transfer moves to its standby, is torn down after 16 KiB with `activation_refused`, and stalls for
2.7 s, until the paused guard's circuits free their slots.

| Option | Verdict |
|---|---|
| Let a refused standby continue for the 5 s of a teardown | A middle cannot verify a move, so any client could exceed `max_circuits` for good by changing standbys |
| Free the slots at the stall notice | That comes after 0.95 s, so the stall would still exceed a second, and a guard that returns would put the relay over its limit |
| Let the refused standby continue at a low rate | Keeps both promises, but needs a rate limit per circuit in the scheduler. Not built |

We tried a fourth option in code, which needs no change at relays: after `activation_refused` the client blamed no relay, and built each resume as another standby, to carry 16 KiB more.
The stall stayed at 2.6 to 2.8 s in 3 of 3 runs, and we discarded it. We did not establish why; the 10% reserve for standbys may be too small at 3 circuits. At best it would cost
three handshakes per 16 KiB at a relay that is already full.

`transfer_progresses_within_a_second_of_a_pause_while_the_middle_is_at_max_circuits` is expected to fail.

## A draining guard that waits for its whole timeout: no bug

A suspicion from an independent model's test. With three middles of `max_circuits` 2 or 3 and 15 streams, a guard took 27 to 30 s to drain in 3 of 4 tries. With 14, at the middles or the guards, it took under 4 s.
Streams keep their circuit until the next one is built, and full middles admit none. No stream had a gap or was reset.
We changed nothing: a client that gave its slot up first could lose it to another, and would stall.

## Later

The last guard now [leads to a reserve](n-last-guard.md) after one missed heartbeat.

For full middles we found a conflict of three rules. `max_circuits` is a hard limit, a circuit must survive a pause of 2 s, and a middle must not be able to link a standby to its primary.
So every slot is held by a circuit that may still return, and none can be free within a second.
Counting a silent circuit as a standby from its missed heartbeat would free a slot after 0.85 s, but would tear that circuit down after a harmless pause if anybody else had taken it. We did not build that.
