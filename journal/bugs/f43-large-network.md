# F43: unknown and unfinished streams in a large network that is short of CPU time

**Found by** the [run of 6,500 relays](../whole-network.md): 123 streams that their far end no longer knew, and one with an intact standby that never finished.
[Its false guard warnings](f43-false-guard-warnings.md) are fixed. [The trace](#the-trace) at the end explains the streams that did not resume, and led to one fix.

**Attempt.** Generated networks ran as real processes on cores that compilers and other tests also used. For 75 s relays were killed, terminated, paused and cut for 3 to 12 s.
Runs B to E then had up to 90 s to finish. Besides the checker, we matched each stream's last record at the client with its far end's records and restarts.

| | A | B | C | D | E |
|---|--:|--:|--:|--:|--:|
| Relays; clients | 34; 100 | 40; 100 | 80; 200 | 70; 140 | 100; 300 |
| Cores | 2 | 2 | 5 | 5 | 5 |
| Mean CPU, % | 94.5 | 99.8 | 99.8 | 97.7 | 99.6 |
| The emulated network's lateness p99, ms | 2,613 | 6,369 | 7,855 | 2.6 | 639 |
| Faults; exits killed or terminated | 14; 2 | 17; 0 | 18; 0 | 16; 0 | 15; 1 |
| Verified resumes | 69 | 51 | 107 | 245 | 797 |
| Teardowns without a fault | 503 | 441 | 1,347 | 0 | 75 |
| Streams unknown to their far end | 16 | 0 | 0 | 0 | 0 |
| Of those, without a restart of the far end | 0 | | | | |
| Streams that a live far end gave up after 60 s | 0 | 16 | 15 | 0 | 0 |
| Longest stall with an intact standby, s | | | | 1.6 | 29.8 |
| Warnings about a guard | 0 | 0 | 0 | 0 | 0 |

On two cores, networks of 150 and 60 relays with three authorities were not ready after 5 minutes.

- Every unknown stream had a far end that had restarted. The large run had killed far ends too.
- In B and C the emulated network itself was seconds late and dropped packets, so many streams had no circuit for over a minute, and failed or were unfinished at the end. A live exit forgets such a stream by design,
  which is a second possible cause of the 123. These runs say nothing about standbys.
- In D and E the `delay-line` threads had a higher priority, so that mainly the daemons were starved. No stream failed or was unfinished, except the 9 of E's killed exit. Three opens in E, without data, have no record of their end.
- E's stall of 30 s with a standby that no fault had hit would look like a stream that never finishes in a run that waits only 10 s, as a generated scenario does. We did not trace it.
  With 75 teardowns that had no fault, the standby may not have been intact.

**Rest.** Without enough CPU time the limits of P2 to P5 on delay do not hold. No run reported a wrong or repeated byte. The largest network here has a 65th of the original's relays.

**A way to that stall** was found later, and [fixed](n-separated-transfers-reset.md). A stream that waited for a circuit of its own did not follow its present circuit's move to the standby, and stalled until its own build succeeded.
On starved relays a build can take 20 s to fail. The records of run E no longer exist, so we cannot tell whether that was its cause.

**A second attempt** used 40 relays and 160 clients, and killed no exit, so that any unknown stream would be a bug. Guards and middles were killed, terminated, paused and cut for 90 s, and exits paused and cut.

| Cores | The emulated network's lateness p99, ms | Teardowns without a fault | Records of `unknown_token` | Of `resume_timeout` | Unresumed streams |
|--:|--:|--:|--:|--:|--:|
| 2 | 2,703 | 456 | 0 | 19 | 2 |
| 1 | 6,672 | 72 | 0 | 10 | 34 |

A third run on one core was stopped after 7 minutes, also without an unknown stream. The emulation itself dropped thousands of packets, as in B and C, and we did not trace the expired and unresumed streams.

## The trace

A third attempt ran two such networks on one core each, and three copies of `fault-random` for 150 s on one core. Packets were 1.0 to 5.6 s late at p99, and four reports counted 3 to 112 unresumed streams.
We joined both ends' records of each suspect stream, and read 20 of them.

| Kind | Verdict |
|---|---|
| The stream had never opened, and its application got a failure reply after 30 s | Most of them: 1,082 of 1,325 suspects. Nothing is lost |
| It had opened, but neither the client's receipt nor its data reached the far end, which released it after 60 s | **A bug** that needs no overload. [Fixed](n-unconfirmed-open-expires.md) |
| A hop took 1 to 14 s, so circuits timed out as soon as they were built. Streams to an endpoint were still resuming at the end, with all bytes kept | No bug. To a client, such an exit equals one that is cut off, whose streams it resets after 55 s |

To see whether anything stays stuck, three networks shared a core for 50 s, and then each got its own, with faults continuing. All 266 waits of over 12 s then ended, 10 to 26 s later, and no opened stream expired.

**The checker missed some.** It counted a stream only if its client had recorded an end, which a client that still has to deliver a reset has not. One run had 21 resets and a count of 3.
It now also counts a stream that has been detached for 30 s when the run ends: `stream_that_is_still_detached_at_the_end_violates_p2`.
