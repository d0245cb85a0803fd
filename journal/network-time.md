# Where the time goes on a whole network

## The question for many machines

One machine carries 160 relays, where many circuits share a link and no machine can fail. It leaves two questions.
Do the promises hold when nearly every link carries one circuit, and whole machines are killed, paused and cut off?
And at 6,500 relays, which phase is farthest from its limit? We ask 640 relays first, on 20 machines.

A third question follows from the invalid runs below. Most of their packets were heartbeats, which grow with the clients that hold circuits. If three quarters of the clients are dormant,
is the timing valid at the density of the full size, 25 relays on a machine, and do the promises then hold? We ask 640 relays on 26 machines.

## 640 relays, with valid timing

26 virtual machines of 8 cores, with the daemon of `77f7efe6`, `--bulk-clients 2`, and a chat exchange every 5 to 15 s. One machine was killed, one paused and one cut off. One run each.
In *dormant*, 1,400 of the 5,580 chat clients open a stream, after five minutes in which all have closed their circuits.

| | Dormant (seed 8201) | All active (8202) | Limit |
|---|--:|--:|--:|
| Waiting for the host, mean | 4.7% | 3.3% | |
| Packets a second between machines | 211,000 | 347,000 | |
| Packets late, p99 | 1.3 ms | 0.8 ms | 10 |
| Added p99 across saturated relays | 19 ms | 25 ms | 50 |
| Slowest teardown | 3.4 s | 3.4 s | 5 |
| False teardowns | 0 | 0 | 0 |
| Refusal p99 | 1.5 ms of 2 | **14 ms** of 180 | 10 |
| Longest gap | **1.31 s** | **1.18 s** | 1 |
| Stall p99 with a standby; with a guard | 1.6; 2.2 s | 1.3; 1.7 s | 1; 1.5 |

**Our guess was wrong: the load was not what had made the timing invalid.** The hosts were quieter on this day, and the run with more packets than the invalid ones was the most punctual.
The three gaps over 1 s in the first run are the first opens of dormant clients, which have no circuit yet, and which the harness counts from the start of the load. That of the second was [a return](home-routes.md#a-return-over-a-long-route), since fixed.

Where the time goes in the second run:

| Phase | Half | 90% | Last, or p99 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed | 10.5 s | 12.1 s | 13.7 s | About 5 s | A test of the line, a reachability test and two directory epochs; estimated |
| A machine's daemons know every relay | 16.8 s | 17.3 s | 18.4 s | About 8 s | And one update interval |
| An exchange under load, over its flow's idle median | 3.3 ms | 13 ms | p99 31 ms, last 144 ms | 14 ms at p99 | Four queues of one cell at 5 Mbit/s |
| A stream that keeps its far end and a guard stalls at a fault | 0.25 s | 0.61 s | p99 1.7 s, last 3.8 s | 0.25, 0.45, 0.61 s | One more round trip |
| Teardown | | | 3.4 s | 3 s | The link timeout |

Under load the machines were 64% idle, 22% in the kernel, 11% in user code and 3% waiting for their hosts. The tenth of the machines with the latest packets lay on 33% of the exchanges, and on 51% of the slowest 1%.
Only 10% of those crossed a saturated relay, as did 10% of all exchanges. So the tail follows the machines more than the relays' queues.

## 640 relays, with the released daemon

An hour later we repeated the second run twice with `afb72090`, which differs from the release by [two rules of admission](crowds.md#two-rules-taken-back). We used seed 8301 and fresh machines each time. The load lasted 100 s, and the kill came last, so that recovery from the cut could be timed. **Neither run has valid timing.**

| | First | Second |
|---|--:|--:|
| Waiting for the host: mean; worst machine | 22; 52% | 22; 54% |
| Packets late, p99: all; worst machine | 15; 37 ms | 43; 514 ms |
| Added p99 across saturated relays, of 8 and 5 flows | 84 ms | 57 ms |
| Slowest teardown; false ones | 3.3 s; 0 | 3.4 s; 95 |
| Refusal p99 | 27 ms | 1,014 ms |
| Longest gap | 15.8 s | 1.7 s |
| Stall p99 with a standby; with a guard | 1.1; 1.5 s | 1.3; 1.9 s |
| After the cut, p99 and goodput had recovered in | 0 s | 0 s; not within 16 s |

P1 held for 11 million cells, and every stream that could resume did. The second run's worst figures fall between 66 and 71 s, and its longest gaps all cross the machine with the latest packets.
The first run's two long gaps, of 15.8 and 8.8 s, share an exit on the paused machine, and start where the checker stops excusing that pause.
We suspect the servers' own TCP, whose timeout the held packets had raised to many seconds, but kept no record of those sockets.

**We did not run 6,500 relays again.** That was to follow only a valid run of 640 that keeps the promises. The valid ones missed P4 or P5, and these two show that the hosts decide the timing, at the same packet rate.
What stands in the way is therefore machines with steady CPU time, and then the refusals that cross a saturated 5 Mbit/s line.

## Full size, on contended hosts

6,500 relays and 60,000 clients on 256 virtual machines of 8 cores, with the daemon of `105fe504` and seed 8102. One run.
Thirteen real machines were killed at 51 s, thirteen paused for 10 s at 64 s, and thirteen cut off for 10 s at 80 s.

```sh
finchway testnet generate --rate-divisor 20 --bulk-clients 1 --external-failures > full.toml
finchway testnet run 'full.toml:workloads.chat.interval=["5 s","15 s"]' --machines hosts.txt --machine-index N --output-directory run
```

That halves the default's rates, has an eighth of its transfers, and makes chat rarer, so **no measured flow crossed a saturated relay**. Even so, **the timing is invalid**: packets were 166 ms late at p99, and 1.8 s on the worst machine.
The 640 relays below had not been valid either. We ran the full size nevertheless, to find its hard cases, and it does not show whether P3 to P5 hold on healthy machines.

| Phase | Half | 90% | Last, or p99 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed | 71 s | 81 s | 102 s | About 25 s | A line test of about 3 s, and one update interval of 32.5 s at half its length; estimated |
| A machine's daemons know every relay | 109 s | 116 s | 131 s | About 60 s | And one whole update interval |
| A download's first byte | 0.33 s | 0.62 s | p99 1.9 s, last 6.4 s | 0.27, 0.49, 0.71 s | The probes' idle round trip |
| An exchange under load, over its flow's idle median | 5.7 ms | 55 ms | p99 387 ms, last 19 s | 0 | No relay on its path was saturated |
| The same on the idle network | 0 | 16 ms | p99 199 ms | 0 | |
| A stream that keeps its far end and a guard stalls at a fault | 0.39 s | 1.7 s | p99 5.7 s; the last never finished | 0.27, 0.49, 0.71 s | One more round trip |
| Teardown after a middle is cut off | 2.9 s | 3.2 s | p99 3.4 s, last **35 s** | 3 s | The link timeout |

| Share of the machines' CPU time | User | Kernel, mostly packets | Disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|
| Start, fastest 90% of the machines | 5% | 12% | 0 | 15% | 67% |
| Start, the others | 6% | 14% | 0 | 23% | 58% |
| Load | 11% | 24% | 0 | 20% | 44% |

The files were in memory. The machines were mostly idle during the start, because daemons wait for line tests, reachability tests and lists; we did not measure how that wait divides.

**Why the last were last.**

- *Slower machines.* The tenth of the machines with the latest packets lay on 17% of the exchanges, and on 51% of the slowest 1%. The hosts withheld 17% of the median machine's time, 39% at p90 and 62% of the worst one's.
  The other half of those exchanges crossed none of that tenth, but the median machine's packets were 65 ms late at p99 even before the load. The measure omits the servers' machines.
- *A daemon that amplifies lateness.* The four slowest exchanges, of 5 to 19 s, crossed one exit of 31 Mbit/s while the streams opened. The relay with the most slow exchanges had a line of 47 Mbit/s,
  an estimate of 7, and 2,486 waits of half a second or more. Late packets look like a queue, and we have no rule that tells them apart.
  The relays' own counters later weakened that reading. The five largest relays that we examined had estimates of 4 to 13 Mbit/s, or in one case 44, on lines of 31 to 49. One of the low ones had no waits at all,
  so such an estimate may just be a lower bound that light traffic never raised. Those with false teardowns had refused 646 to 7,153 circuits for the lag of their event loop, so they lacked CPU time.
  In virtual time, a relay of 20 Mbit/s with 650 circuits that was paused for 40% of the time, with its output held, kept 70% of its line in use, and chat waited about as long as the longest pauses (one run each as a middle and an exit).
- *An earlier fault.* See [the teardown after a pause](bugs/n-teardown-after-paused-machine.md).
- *Silence.* A killed machine sends no reset, so the streams of its exits end only after 65 s.

P1 held for 44 million cells. All 119,199 resumes were exact, every stream that could resume did, and no daemon exited.
But 11,471 circuits were torn down without a fault, refusals took 1.5 s at p99, and the longest gap of a download was 18 s. Downloads carried 563 Mbit/s.

**What stands in the way.** The relays took 280 cores for 6.0 Gbit/s on their uplinks, of which bulk payload explains 2.0, and the machines exchanged 3.5 million packets a second.
At the most cores that we could get, the cost of idle links and the hosts' contention leave no margin for valid timing. Fewer packets on idle links would help both a real network and this test.

## 640 relays, after fewer heartbeats

The same options at a tenth of the size, on 26 machines, with seed 8101 and one real machine for each failure. One run.

| | Light run below | Now |
|---|--:|--:|
| Relays on each machine | 32 | 25 |
| Waiting for the host | 22% | 21% |
| Packets a second between machines | 505,000 | 283,000 |
| Packets late, p99; over 10 ms is invalid | 36 ms | 14 ms |
| Excess of an exchange under load: half, 90%, p99 | 3.5, 41, 213 ms | 1.5, 24, 88 ms |
| Its added p99 | 113 ms | 17 ms |
| Slowest exchange | 11.3 s | 0.31 s |
| Stall with an intact standby, p99 | 5.3 s | 1.05 s |
| Refusal p99 | 690 ms | 130 ms |
| Longest gap of a download | 3.5 s | 1.6 s |
| Slowest teardown | 3.3 s | **13.2 s** |

The machines, the kind of failure and many rules differ, so the table does not say what each gained. The three gaps over 1 s belong to one client process, 5 to 7 s after its machine's cut had healed.

## 640 relays, before

`generate --relays 640 --clients 6000 --rate-divisor 20 --machine-failures 5` on 20 virtual machines of 8 cores, with the daemon of `3a9a0cc3`. One run each.
*Light* has `--bulk-clients 1` and a chat exchange every 5 to 15 s; the other has `--bulk-clients 3`. One machine's daemons are killed, one's are paused, and one is cut off.
**The timing of both runs is invalid**: the machines' hosts withheld 22 to 23% of their CPU time, and up to 60% of one's, so packets were 36 and 48 ms late at p99.

| Phase, light run | Half | 90% | Last, or p99 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A relay is listed | 22.8 s | 23.5 s | 32.6 s | About 5 s | A test of the line, a reachability test and two directory epochs; estimated |
| A machine's daemons know every relay | 29.1 s | 33.6 s | 34.8 s | About 8 s | And one update interval of 3.2 s |
| A download's first byte | 0.34 s | 0.64 s | 3.5 s | 0.31, 0.53, 0.68 s | The probes' idle round trip |
| An exchange under load, over its flow's idle median | 3.5 ms | 41 ms | p99 213 ms | 14 ms | Four queues of one cell at 5 Mbit/s |
| The same on the idle network | 0 | 21 ms | p99 100 ms | 0 | |
| A stream with an intact standby stalls at a fault | 0.27 s | 0.73 s | p99 5.3 s | 0.3 s | One more round trip |
| Teardown after a pause or cut | 2.7 s | 2.9 s | 3.3 s | 3 s | The link timeout |

| Share of the machines' CPU time | User | Kernel | Disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|
| Start, fastest 90% of the machines | 8% | 15% | 0.1% | 20% | 57% |
| Start, the others | 8% | 12% | 0.1% | 38% | 41% |
| Load, light | 12% | 24% | 0.1% | 22% | 41% |
| Load, with three times the bulk | 15% | 27% | 0.1% | 23% | 34% |

**The last were last because of their machines.** The two machines with the latest packets lay on 5% of the light run's exchanges, and on 74% of the slowest 1%. No saturated relay lay on any of those.
The four slowest, of 4 to 11 s, all crossed one exit on the machine with 60% steal time while the streams opened. Packets that are 130 ms late should not cost that much, so the daemon amplified them.

**The machines mostly carried heartbeats.** The light run moved 505,000 packets a second between machines. By calculation, its 71 Mbit/s of bulk and 570 exchanges a second need about 50,000.
The relays took 27 cores for 645 Mbit/s on their uplinks, which is 0.024 Gbit per CPU-second, against over 3 at one busy relay. Before the load, a machine's 47 daemons already woke 10,000 times a second and took 0.7 to 1 core.
So on a whole network the cost is per link and not per byte, and [fewer heartbeats](heartbeats.md) matter more than a faster data path.

P1 and P2 held in both runs: 9.3 million cells and 26,148 resumes were right, and the slowest teardown took 4.8 s. The heavier run tore down 472 live circuits, and the light one none.
