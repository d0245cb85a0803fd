# The promises on a whole network

One run for each row, with `finchway testnet generate` and no machine failure. "Excess" is the loaded
latency over each flow's own idle median, for flows that cross a saturated relay.
[many-machines.md](many-machines.md) describes the harness.

| Machines × cores | Relays, clients | Build | Last client ready | CPU, median machine | Tunnel lateness p99 | Excess p50 / p99 | Longest write wait |
|---|---|---|---|---|---|---|---|
| 1 × 8 | 500, 1,000 | first | 19 s | 90% | | starved | 1.5 s |
| 10 × 4, free bulk paths | 360, 3,300 | first | 11 s | 79% | 124 ms | starved | 2.6 s |
| 10 × 4, free bulk paths | 200, 1,850 | first | 8 s | 73% | 38 ms | 29 / 142 ms | under 0.5 s |
| 50 × 8 | 1,900, 17,500 | first | 20 s | 44% | 11 ms | 17 / 100 ms | 1.6 s |
| 50 × 8 | 1,900, 17,500 | `f6a269d` | 17 s | 45% | 11 ms | 17 / 78 ms | 1.4 s |
| 50 × 8, kist | 1,900, 17,500 | first | 25 s | 42% | 13 ms | 662 / 10,734 ms | 24.9 s |
| 174 × 8 | 6,500, 60,000 | `f68bf9f` | 55 s | 42% | 15 ms | 12 / 89 ms | 3.1 s |
| 174 × 8, kist | 6,500, 60,000 | `f68bf9f` | 57 s | 42% | 14 ms | 502 / 8,377 ms | 17.9 s |
| 6 × 8 | 224, 2,070 | `6417650` | 10 s | 36% | 7.7 ms | 14 / 76 ms | 0.50 s |
| 6 × 8 | 224, 2,070 | delay at the receiver | 8 s | 35% | 1.9 ms | 10 / 48 ms | 0.52 s |
| 50 × 8 | 1,900, 17,500 | and a draft of the pulse estimator | 18 s | 36% | 3.7 ms | 6 / 47 ms | 0.56 s |
| 50 × 8, a process for each client | 1,900, 17,500 | the same | 71 s | 45% | 6.9 ms | 7 / 203 ms | 1.9 s |
| 180 × 8, a process for each client | 6,500, 60,000 | `ebb2dc1` | 110 s | 47% | 6.7 ms | 7 / 49 ms | 2.1 s |
| 10 × 8 | 360, 3,330 | `fdaf099` | 8 s | 29% | 1.6 ms | 7 / 43 ms | under 0.5 s |
| 180 × 8 | 6,500, 60,000 | `fdaf099` | 46 s | 42% | 7.3 ms | 7 / 65 ms | 3.8 s |
| 188 × 8, kist | 6,500, 60,000 | `fdaf099` | 44 s | 42% | 7.2 ms | 523 / 6,422 ms | 21.7 s |
| 200 × 8 | 6,500, 60,000 | `bee00e8` | 43 s | 33% | 4.0 ms | 6 / 39 ms | 1.44 s |
| 200 × 8, kist | 6,500, 60,000 | `bee00e8` | 46 s | 34% | 4.2 ms | 498 / 3,904 ms | 19.6 s |
| 188 × 8 | 6,500, 60,000 | `ef0c6d4` | 46 s | 35% | 6.3 ms | 8 / 55 ms | 1.29 s |

The 500 relays of one machine took 4 GiB and delivered every byte, but its delay line was 284 ms late.
At `a1b9a4b` the same size took 98% of a machine and streams failed; we did not find out why it was worse.
The 203 ms came from one guard that served [the directory](directory-format.md) to all bulk clients.

With 5% of the machines killed, 5% paused and 5% cut off, at full size:

| Build | Failures | Resumes | Slowest teardown | Added p99 | Longest unexplained bulk gap |
|---|---|---|---|---|---|
| `f68bf9f` | injected | 28,236, and at least one refused for good | 4.46 s | 133 ms | 58 s |
| `ebb2dc1`, one machine with 58% steal time | real | 25,796 | 4.54 s | 78 ms | 4.6 s |
| `fdaf099` | real | 26,632 | 4.47 s | 60 ms | 2.0 s |
| `d057be3`, invalid | real | | 4.42 s | 4,191 ms | 37 s |
| `bee00e8` | real | 27,319 | 4.98 s | 34 ms | 0.75 s |

In the invalid run one intact machine went from 45 to over 90% CPU for 20 s, with no more steal time
than before. Its packets were 3.4 s late, the tunnel lost 0.06%, and 4,387 links were torn down. We
suspect its host. Flows that avoided it had a loaded p99 of 53 ms.

The 4.98 s is measured from the first silence of a cut, which does not reach all machines at once. We did
not trace how much of the 0.6 s over a kill that explains.

## Where the added delay was (P3)

We first took the tail for the machines' jitter, because it did not grow with the number of saturated
relays. To check, a temporary patch logged the time of every cell at both ends of every link. For
interactive cells under load, p50 / p90 / p99 in ms:

| | In a saturated relay's queue | After the write of an idle relay | After the write of a saturated middle | The same as bulk starts, p99 |
|---|---|---|---|---|
| 6 machines, `6417650` | 0 / 0.1 / 0.5 | 0.6 / 3.9 / 10.0 | 3.9 / 11.6 / 22.5 | 89 |
| Delay at the receiver | 0 / 0.1 / 0.2 | 0.4 / 1.3 / 3.2 | 2.6 / 9.1 / 15.3 | 60 |
| And the pulse estimator, 50 machines | 0 / 0.1 / 0.2 | 0.4 / 1.4 / 4.9 | 1.6 / 6.5 / 15.8 | 33 |

The priority queue was never the cause. The jitter was part of it, and the uplink's FIFO the rest: an
exchange crosses each relay's uplink twice. The old estimator also started at 10 Mbit/s and overflowed
5 Mbit/s FIFOs when the bulk flows began; at exits the p99 of that phase fell from 144–253 to 46 ms.
[uplink-estimator.md](uplink-estimator.md) has the redesign.

At `fdaf099` the tail without failures belonged to the worst machines. All eight relays with the most slow exchanges
ran on the two machines with the latest packets, and flows across no saturated relay have the same p99
as the others. Leaving out the machines with the most steal time in one run did not help the next,
because it moves: another machine then had 52%.

## Gaps that were errors of the checker (P4)

| Symptom | Cause |
|---|---|
| Gaps of seconds, several seconds after the cut of an exit had healed | The server's TCP backs off for as long as the cut lasted. The checker allowed 4 s, which is right only for links, since they die by then |
| A gap of 4.6 s on a flow without a path | Two flows of one client process had the same source port, toward different proxies, so one lost its faults (`caa2154`) |
| A teardown after 32 s | The circuit was built after a real cut had healed there, but 1.1 s before the last machine noticed. The first correction (`31a2005`) excused any circuit built 5 s into an outage, even across a killed machine. `af27cf4` requires that a datagram had passed again |
| Gaps of 1.2 and 2.0 s that began with a partition which did not touch them | We guessed a lost window update. In fact both servers were on machines paused 21 s earlier, and the gaps were the ends of longer ones, cut off where that excuse expired. A pause delays packets, and a round trip of 10 s sets the retransmission timeout to 9/8 of it (`817a373`; inferred, not captured). Worst samples now name their server |
| Six teardowns "without a fault", each at the time of a kill | All were on one machine whose clock had started late (`e1bd950`) |

The first two probably explain the earlier gaps of 10 to 58 s, whose records we did not examine again.

## The opening burst (P4, P5)

55,000 streams open within a second. At `fdaf099`, up to eight relays of 18 to 96 Mbit/s then kept circuits
waiting for up to 7.9 s. Jitter on one local relay did not reproduce that. Overloaded machines did: 720
relays on 20 machines, restricted to 2 cores each, with every delay sample logged.

The estimate had not merely stayed cold. On a 52 Mbit/s relay it fell from 4 to 0.26 Mbit/s in 2 s: other
machines' late packets started several drains a second, and each took the light traffic for the link rate.
Even on healthy machines, a tenth of the unsaturated relays below 40 Mbit/s ended at 2 Mbit/s or less.
[cold-start.md](cold-start.md) has the fix.

| | Before | `d057be3` or its draft | `bee00e8` |
|---|---|---|---|
| Overloaded machines: longest wait, relays over 1 s | 3.3 s, at least 12 | 1.5 s, 1 | |
| Full size: longest wait in the burst | 3.8 and 7.9 s | 0.55 s | 0.76 and 0.89 s |

We also blamed the collapse for the reproduction's 889 false teardowns. They remained after the fix (1,684), and
five of the 20 receiving machines had over 90% of them. Of the 510 in the run with a process for each client,
352 involved one starved machine and 83 another. The records now include the tunnel's drops before the load.

## Mass resumes (P3)

With failures, the excess p90 was 19 ms between them and 44 to 48 ms while streams resumed, and the p99 hardly
depended on the machines. A trace of every cell and write at 360 relays showed no wait in the daemons (p99 0.4 ms) and
no more pacer debt than usual (p90 3.7 against 3.3 ms). The delay after the write followed the TLS handshakes of
new links, 7 kB/s on average and in bursts, which the pacer did not see. Its margin at 5 Mbit/s is 15 kB/s.

| 360 relays on 20 × 4 cores, injected failures | Loaded p99 | Across three saturated relays |
|---|---|---|
| Before, two runs | 48, 61 ms | 61, 69 ms |
| Trial: handshakes and all ACKs charged to the pacer | 40 ms | 38 ms |
| The same, and no overdraft for the floor (dropped) | 40 ms | 38 ms |
| `bad5c25` and a draft of `d057be3` | 35 ms | 33 ms |

## A link closed under a request

The one false teardown at `fdaf099` was a request from a link's acceptor that crossed the initiator's close of
that unused link. The relay repeated it on a new link. An acceptor now opens that link at once if the old one has been
unused for 115 s (`d888a05`). The race remains if the link's last use was a refusal by the initiator.

## What still misses

**The opening burst (P4).** At `ef0c6d4` one 84 Mbit/s exit had 478 waits of 0.5 to 1.29 s, the longest from 0.4 s after the streams began to open.
The only other relay with such waits then, of 77 Mbit/s, reached 0.57 s. That run had no trace; it resembles the cold pulse of `typing-1000` in
[mass-start.md](mass-start.md). The same entry explains the waits of 1.16 and 1.44 s that the start of the bulk flows caused at `bee00e8`.
That phase now had three relays with waits over 0.5 s, at most 0.58 s, and no admission above 0.71 s.

**Refusal p99 of 46 and 68 ms (P5),** up from 22 to 26 ms, and 60 ms at `ef0c6d4`. The counts below cover links between nodes that never had a fault.
With [the uplink test](uplink-test.md), full exits know their capacity
before the load. A run without failures has 11,766 refusals instead of 951, most of them at the worst moment.

| Refusals between two saturated relays | Count | p50 / p90 / p99, ms |
|---|---|---|
| Around the start of the bulk flows | 7,163 | 2.7 / 28 / 78 |
| The next 20 s | 328 | 1.0 / 4.7 / 15 |
| With failures, each 20 s of the load | 846 to 2,087 | 1.3 / 7 / 14 to 21 |

The refusing daemon answers in the loop iteration in which it reads the request. The rest is two FIFOs, in which a pulse
of the estimator alone queues 7.5 ms at this rate.

**Goodput.** It fell from 609 to 543 Mbit/s, while that of `kist` rose from 619 to 687. The median relay of the
saturated subset stayed full, but 145 were under half used, against 93 before and 47 under `kist`. Those had fewer circuits
than the others, and the typical one refused none.

The cause is the cold start. Clients build their spares from the first list that they get, and a bulk flow takes the oldest spare. At
`ef0c6d4`, with 581 Mbit/s, we sorted the saturated relays by the time of their first circuit, and counted their circuits that sent at least 128 cells:

| Eighth of the relays | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| First circuit of the exits, s after the start | 30 | 31 | 31 | 32 | 33 | 34 | 35 | 36 |
| Median count at exits | 38 | 35 | 35 | 34 | 30 | 19 | 11 | 3 |
| At middles | 48 | 44 | 45 | 43 | 38 | 20 | 12 | 2 |

Small cells and padding, our other suspects, are not needed to explain it. With a cold start of 8 s, 180 saturated relays at `aee9a65` carried
200 and 207 Mbit/s, which scales to 650 to 670, and 36 at `eecac8e` carried 41, which scales to 660. We changed nothing: only a network that
starts all at once has such lists, and the early relays' double load is what exposed the long waits.

## Other observations

- At `ef0c6d4`, 44 nodes reported a queue in their downlink, although no downlink was shaped. Late packets probably caused that. Neither
  of the two exits with long waits in the opening burst was among them.
- A full exit used to refuse resumes until a stream timed out. The checker missed it, since it excuses
  one reset for each lost stream without matching them. `history.unresumed_stream_count` now checks it,
  and was 0 in both full-size runs since the fixes (`f6a269d`, `35f9ac5`).
- A machine that dies sends no reset. Its exits' streams cannot be told from paused ones, so the
  application gets its reset after 63 s, and not after 1.3 s as when only the daemon is killed.
- Bulk payload is 62% of the saturated exits' capacity, against over 80% on a single path. Any of three
  equal hops can be a flow's bottleneck, and each flow has about 120 kbit/s on links of its own, so
  writes are small. The bulk flows' Jain index is 0.5 under both schedulers.

## Overdrawing a cold estimate failed

`5729218` kept the pacing rate at 2.4 kB/s per waiting flow until a capacity was measured, to end the waits in the opening burst.
The independent check woke 300 downloads on cold 4 and 10 Mbit/s relays: added p99 rose from 93 to 1,088 ms and from 15 to 885 ms, and
the longest gap from about 1 s to 2.5 s. The bound also applied during a drain, so the relay could not empty its own queue,
never measured a capacity, and kept the bound. Its count of flows was also too high with several workers. No run had shown a
gain, so we reverted it. A next attempt must end at the first sign of a queue, and needs a reproduction of the burst first.

## Uplinks alone, with a saturated subset

These runs preceded symmetric lines and free path choice. Bulk flows and probes used only the slowest 9% of the relays.

6,500 relays and 60,000 clients on virtual machines of 8 cores, one run for each column. The first
is at commit `ef0c6d4` on 188 machines, and the others at `bee00e8` on 200. The machines reach each other through user-space tunnels, and their speeds
differ by up to a factor of 2. The first two columns use `--seed 72`. In the last (`--external-failures`,
`--seed 71`), 10 real machines were killed under load, then 10 were paused for 10 s, and then 10 were
cut off for 10 s.

| | Bound | `paced` | `--scheduler kist` | `paced`, with failures |
|---|---|---|---|---|
| Last client ready | 120 s | 46 s | 46 s | 46 s |
| Wrong cells (P1) | 0 | 0 of 12.6 million | 0 of 13.5 million | 0 of 18.5 million |
| Resumes that lost or repeated a byte (P2) | 0 | 0 of 396 | 0 of 1,160 | 0 of 27,319 |
| Streams that could have resumed and did not (P2) | 0 | 0 | 0 | 0 |
| Slowest teardown (P2) | 5 s | 0.21 s | 1.25 s | 4.98 s |
| Added p99 across saturated relays (P3) | 50 ms | 36 ms | **3,893 ms** | 34 ms |
| Its two terms: loaded and idle p99 | | 55, 19 ms | 3,904, 11 ms | 47, 13 ms |
| Added p99 across 0, 1, 2 and 3 saturated relays | | 19, 28, 40, 37 ms | 48, 1,065, 4,521, 5,475 ms | 21, 27, 36, 40 ms |
| Added median across three saturated relays | | 10 ms | 996 ms | 10 ms |
| Longest wait of a circuit for a write (P4) | 1 s | **1.29 s** | **19.6 s** | **1.16 s** |
| The same at the second-worst relay that never had a fault | | 0.58 s | | 0.89 s |
| Longest gap of a bulk flow that no fault explains (P4) | 1 s | 0.52 s | **17.7 s** | 0.75 s |
| Slowest admission (P5) | 1 s | 0.71 s | **4.4 s** | **1.14 s** |
| Refusal over the link's round trip, median and p99 (P5) | p99 10 ms | 1.1, **60 ms** | no refusals | 1.1, **46 ms** |
| Links torn down without a fault | 0 | 0 | **889** | 0 |
| Median use of the saturated subset's uplinks | | 97% | 99% | 89% |
| Bulk goodput | | 581 Mbit/s | 687 Mbit/s | 493 Mbit/s |
| Mean CPU load, median and busiest machine | 80% | 35%, 69% | 34%, 61% | 35%, 73% |
| Steal time, median and worst machine | | 4%, 36% | 4%, 30% | 4%, 42% |
| Tunnel lateness p99, for each packet | 10 ms | 6.3 ms | 4.2 ms | 5.8 ms |

Bold figures miss their bound. P1 to P3 hold, the teardown after a cut only narrowly; after a kill or
pause it took at most 4.35 s. **P4 and P5 are missed:**

- One 84 Mbit/s exit kept circuits waiting for up to 1.29 s when the 55,000 chat streams opened, probably
  behind its cold estimate. The start of the 4,800 bulk flows, which causes both misses of about 1.15 s in the
  last column, now stays within 0.58 and 0.71 s.
- A refusal crosses up to two saturated 5 Mbit/s uplinks, where one large cell takes 3.4 ms. At `bee00e8` the slowest
  came when the bulk flows started, and under steady load the p99 was still 7 to 21 ms.

Bulk goodput varies with the cold start. Clients build their first circuits from an incomplete list, so the
relays that are listed last get almost no bulk flows. The sections above have the
analysis and the earlier runs, including one that a starved machine made invalid.

### Other sizes

One run each unless stated, on the same kind of machine.

| Options of `generate` | Machines | Commit | Result |
|---|---|---|---|
| `--relays 500 --clients 100` | 1 | `bee00e8` | Ready after 23 s, in 4.1 GiB. P1, P2, P4 and P5 hold. At 79% CPU the delay line is 31 ms late, so P3 (252 ms) is no result. With 1,000 clients the machine is overloaded and streams fail |
| None: `scenarios/crowded-network.toml` | 12 | `e9ad6fe` | Three runs. 150 slow relays get twice the bulk flows of the generated network. The longest wait is 0.56 to 0.74 s and the slowest admission 0.61 s. The refusal p99 is 52 to 69 ms |
| `--clients-per-process 1` | 180 | `ebb2dc1` | Each of 60,000 clients downloads its own directory, and the last is ready after 110 s. 510 links were torn down without a fault, most of them on two machines |

## Symmetric lines and free path choice

The runs above flattered the network in three ways: no downlink was shaped, bulk flows were confined to a subset, and the streams
opened before the measurement. `testnet generate` now does none of that. Exits are then the scarce position: their median use is 82%,
and that of guards and middles 28%, so almost every path crosses at most one saturated relay.

640 relays and 6,000 clients on 26 machines of 8 cores, one run each. *Light* is `--rate-divisor 40 --bulk-clients 3
--machine-failures 5`, where rounding makes each failure hit 8% of the machines.

| | Bound | `b042885` | `d0f2fcb` | `b042885`, light | `d0f2fcb`, light |
|---|---|---|---|---|---|
| Tunnel lateness p99, ms | 10 | 23 | 4.6 | 12 | 2.4 |
| Added p99 across saturated relays, ms | 50 | 110 | 70 | 97 | 66 |
| The same in the first 15 s | 50 | 135 | 79 | 114 | 70 |
| Added p99 of all probes, including those that changed paths | | 364 | 160 | 366 | 243 |
| Resumes and moves | | 5,580 | 1,816 | 7,189 | 5,200 |
| Longest bulk gap, s | 1 | 3.2 | 1.25 | 2.0 | 0.83 |
| Refusal p99, ms | 25 | under 25, of 8 refusals | 90 | 66 | 44 |
| Bulk goodput, Mbit/s | | 355 | 427 | 151 | 176 |

P1 and P2 held in all four. The runs at `b042885` were invalid as measurements, because of the [tunnel](many-machines.md), but
showed two faults that no three-relay scenario had: healthy streams moved to a longer standby and stayed there, and a 5 Mbit/s exit
with many distant links overestimated its line up to threefold. `distant-links.toml` reproduced the moves and the added latency
with one exit, in virtual time.

A history does not name a stream's standby. At first a stream counted as having an intact one if its client process had an intact
circuit to the same exit through another guard. That gave a stall p99 of 4.3 s in the last column. But twenty clients share a process,
and that circuit was often another's. The stalled streams had lost one guard to the earlier kill, had built their standby through the
other, and then lost that too. Now every other circuit from the process to that exit has to be intact, which removed 24 of 831
samples and gives 1.24 s. Streams that lose both guards do stall for up to 6 s.

### Full size

6,500 relays and 60,000 clients on 256 machines of 8 cores, at `acbc30b`, with the light options and seed 5001. One run.
**Its timing is invalid**: the tunnel lateness p99 was 35 ms, and 203 ms on the worst machine, which had 32% steal time.

| | Bound | Result |
|---|---|---|
| Last client ready | 120 s | 50 s |
| Wrong cells (P1) | 0 | 0 of 56 million |
| Resumes that lost or repeated a byte; streams that did not resume (P2) | 0 | 0 of 99,160; 0 |
| Slowest teardown (P2) | 5 s | 3.4 s |
| Added p99 across saturated relays; in the first 15 s (P3) | 50 ms | 153; 181 ms |
| Longest bulk gap; longest wait for a write (P4) | 1 s | 9.7; 4.1 s |
| Refusal median; p99 (P5) | 25 ms | 2.3; 966 ms |
| Stall beyond a round trip with an intact standby, median; p99 | 1 s | 0.32; 1.32 s |
| Teardowns without a fault | 0 | 2,038 |

We had assumed that 25 relays a machine, which were valid at 640 relays, would stay so. The median machine's load rose from 48 to 57%,
probably because fewer circuits share a link in a larger network. The next run needs `--bulk-clients 1`, less chat, or more machines.

Open faults, which late packets may only have amplified:

- The worst gaps and exchanges all crossed two exits, on two of the four latest machines, mostly while the streams opened. Packets that
  are 60 to 200 ms late should not cost 10 s, so a rate estimate probably collapses under such jitter.
- 5 Mbit/s exits ended with uplink estimates of up to 12.7 Mbit/s.
- Nine of the ten listed false teardowns were probe timeouts, and there were 80,417 moves. Clients logged 7,341 warnings that a guard
  fails circuits selectively, although every guard was honest.
- 123 streams failed because their far end no longer knew them. The checker accepts as many resets as there are streams whose far end was
  killed, and we did not verify that these were among them. At least one stream with an intact standby never completed its exchange.

The floor for one saturated 5 Mbit/s relay is about 14 ms: an exchange passes four of its queues, each behind at most one large cell of
3.4 ms. The valid runs at 640 relays are five times that. `distant-links.toml` is the small reproduction.

## The exit's downlink

A generated network of 34 relays shows the same added p99 in virtual time, 51 to 89 ms. We logged every low-rate cell and each read and write at the exit, and
took the largest part of each of the slowest 2% of about 8,500 exchanges:

| | 34 relays, `21d9a33` | 195 relays on 6 machines, `3391864` | The same, `843b3b0` |
|---|---|---|---|
| On the way into the exit, from the middle or the server | 65% | 44% | 7% |
| On the way out of the exit | 18% | 17% | 1% |
| The rest of a response, mostly a second round trip to the server | 1% | 33% | 61% |
| The exit held the request | 11% | 4% | 17% |
| Elsewhere | 5% | 2% | 14% |
| From the middle to the exit, p99 | 31 ms | 25 ms | 21 ms |

Guards and middles add almost nothing. An exchange crosses the exit's downlink twice, so the work went into [servers' windows](ingress.md). Smaller windows shortened that queue, and
in the last column left some streams with less than three segments, which raised the p99 of all exchanges from 85 to 149 ms until that was fixed.

640 relays with the light options, on 20 machines, so that each failure hits 5%. One run at `4d278c7`, against that of `d0f2fcb` above. Hosts now have 10 ms of delay instead of 5.

| | Bound | `d0f2fcb` | `4d278c7` |
|---|---|---|---|
| Tunnel lateness p99, ms | 10 | 2.4 | 2.3 |
| Added p99 across saturated relays; in the first 15 s, ms | 50 | 66; 70 | 48; 56 |
| Longest bulk gap, s | 1 | 0.83 | 1.11 |
| Refusal p99, ms | 25 | 44 | 22.5 |
| Stall p99 with an intact standby, s | 1 | 1.24 | 1.36 |
| Resumes and moves | | 5,200 | 3,037 |
| Bulk goodput, Mbit/s | | 176 | 169 |

P1 and P2 held, with no false teardown and no warning of a guard. The one gap over 1 s began with the load, at a download whose exit is in Asia and whose other nodes are in Europe or America.
Seven of the eight longest stalls are downloads, whose move itself took 390 to 520 ms. Six moved 0.9 to 1.4 s after their last byte and one only at the teardown, and the checker subtracts no round trip from a bulk flow's stall.
48 ms is still 3.4 times the floor.

## The plan for the next full-size run

With reduced loads, 32 relays on each machine of 8 cores gave a tunnel lateness p99 of 1.0 to 2.3 ms, on up to 20 machines. The full size would take 200 to 208, and has not been tried.
The `tunnel` and `delay-line` threads need `chrt -f 10`, and `rmem_max` and `wmem_max` need 64 MiB. Rates are divided by 20, 1% of the clients transfer in place of 8%,
and chat is about 4.6 times rarer.

```sh
finchway testnet generate --rate-divisor 20 --bulk-clients 1 --machine-failures 5 > full.toml
finchway testnet run 'full.toml:phases.setup="8 s":phases.drain="5 s":workloads.chat.interval=["5 s","15 s"]' \
    --idle "12 s" --loaded "70 s" --machines hosts.txt --machine-index N --output-directory run
```
