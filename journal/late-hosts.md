# Hosts that are late as a whole

## Problem

[Large runs](network-time.md) on hosts that withheld a fifth of the CPU time had 11,471 false teardowns, and exchanges of 19 s through one exit whose packets were under 2 s late.
Pausing only the daemon did not reproduce them, because its kernel keeps acknowledging.

## Emulation

`host_stalls` stops the daemon, and the delay line holds the host's packets in both directions. All figures below are from virtual time on Linux 6.12, one run for each seed.

| Choice | Reason |
|---|---|
| A stall is no fault | The checker excuses the streams that a fault hits, which under constant stalls is all of them |
| Packets wait before the host's line | The large runs' routers stalled with their machines. A real host's packets wait behind its line, so the burst after a stall drops more here: up to 246 packets in a FIFO of 100 ms |
| The kernel's timers keep running | One machine cannot stop them for one namespace. TCP therefore backs off during a stall, which a stopped kernel does not |
| A wait's lateness is at most two stalls of each host on its path | We first summed all stalls during the wait. A chat that took 9.5 s behind stalls of 0.3 s then passed |

Real time was no shortcut: a run of 20 nodes took over a core, and with three at once the delay line itself was 200 to 550 ms late.

**A third of the hosts with stalls of up to 2 s showed only teardowns.** Exchanges stayed within 0.3 s of twice their lateness, and the network recovered within 4 s.
The long exchanges need one exit that is stalled for most of the time while streams open, as in `late-exit`. It runs for a quarter of the time, between stalls of 0.05 to 0.3 s.

## Long exchanges

| Amplifier | Trace | Change |
|---|---|---|
| The downlink's estimate | After a pause all input is late, and its rate over the pause is low. That is what a queue looks like, and only 15 ms of a host's own delay were excused. The limit fell from 1.2 to 0.2 MB/s, and up to 91 requests were held for 10 s | Four times a recent pause is subtracted from each delay |
| The budget of leases | It accrues only while the process runs. A backlog of requests also looks like a burst, so each leased 20 to 30 kB for an answer of 2.5 kB | After a pause the bucket retains up to 100 ms, as for a worker that is short of CPU |
| The scheduler's classes | A flow whose queue had not emptied for 0.5 s became bulk. Behind the others' backlog a chat then got one cell a second, less than it asked for, and never emptied its queue | That rule needs more than one burst of 16 KiB |
| The uplink's estimate | Writes that were timed across a pause, and its retransmissions, lowered it four to seven times in a run, once from 9.5 to 0.25 Mbit/s | A pause discards the timed writes, and retransmissions count again after 0.5 s |

The slowest exchange of established chats, and of new ones, in seconds. The variants were a prototype's, which measured the pause more exactly:

| Variant | `late-exit`, seed 4 | `late-exit:subsecond`, seed 5 |
|---|---|---|
| Before | 12.4; 13.3 | |
| The downlink's estimate | 2.0; 6.5 | |
| That, and the budget | 1.8; 2.1 | 9.3; 9.2 |
| Instead of the budget: no burst of requests after a pause | 1.5; 1.6 | |
| All three | 1.8; 1.9 | 6.6; 5.3 |
| The estimate, the budget and the classes | | 3.0; 3.8 |
| The same as built, in two builds | | 5.4; 6.3, and 7.8; 7.1 |
| **With the uplink's estimate** | | 3.0; 4.4 |
| Also a pacer that makes up for 50 ms of each pause | | 3.0; 4.8. Without the uplink's change, 9.4; 10.9 |

- We first dropped the uplink's change, because it gained nothing on two runs. Their estimates had happened not to fall. It gains nothing on seed 6 either (3.5; 8.4 before, and 5.4; 8.0 after), although the estimate then falls once instead of seven times.
- The pacer's catch-up fills the next hop's FIFO for no gain, so we did not keep it.

On three fresh seeds and three kernels, the slowest established chat of `late-exit` took 1.1 to 2.5 s, and the slowest new one 2.0 to 5.1 s. Downloads carried 1.0 to 1.3 Mbit/s.
Before, one of those seeds gave 8.8 s, 13.2 s and 0.27 Mbit/s. Six of the nine runs stayed within 60 ms of twice the lateness. **The other seed exceeded it by 0.8 to 1.2 s.**

## False teardowns

Links rarely time out under stalls of less than a second. Probes do, because a round trip passes seven hosts, and their stalls add up. A heartbeat that is 0.14 s late already starts them.

A probe's timeout is only a backstop: link timeouts and [warnings](bugs/f46-late-teardowns.md) cover two relays that fail in turn. So an end now keeps the 2.8 s only while its own link is about to time out,
or its neighbour has warned that the next one is. Otherwise it waits 1 s longer. With three relays in turn, and the first one's last heartbeat at 0:

| The second fails | Then | Teardown by |
|---|---|--:|
| Before its notice, at 0.85 s | The third sends a notice by 1.7 s. Within 2.8 s it has either warned, or been silent for 1.76 s | 4.5 s |
| Later | Its notice has left at 0.85 s, and 3.8 s follow | 4.7 s |

**No rule can wait much longer.** If the third relay fails just before its own teardown, the end has seen nothing at 5 s but one notice and an unanswered probe, which late hosts cause too.

**Longer circuits keep 2.8 s.** To an endpoint or a hidden service, the first row's warning can be one hop too far from the end, and the teardown would take 5.5 s. Passing warnings on would give a guard an unlimited signal to an exit.

**Cost.** If a relay has deferred its notice because of an earlier one, and three relays then fail in turn, a teardown can take 5.9 s, by calculation. We did not see that.

The engine's simulation, with one circuit for 20 s:

| Stalls | Before | After |
|---|--:|--:|
| Up to 0.95 s, in three mixes: false teardowns in 900 circuits | 3 | 0 |
| Up to 2 s on a third of the hosts: the same in 300 | 6 | 3 |
| A real fault beside stalls of both relays: slowest teardown of 1,200 | 4.6 s | 4.6 s |

`late-hosts:subsecond` stalls 60% of the hosts for 40% of the time. Links with a false teardown:

| Seed | 101 | 102 | 103 | 104 | 105 | 106 |
|---|--:|--:|--:|--:|--:|--:|
| Before all changes | 2 | 2 | 0 | 7 | | |
| After | **18** | 0 | 0 | 2 | 2 | 1 |
| After, with FIFOs of 1 s | 0 | | | 0 | 0 | 0 |

**So this scenario shows no clear gain, and one seed is worse.** What remains needs loss. In seed 101 the bursts after a guard's stalls dropped up to 170 packets, and TCP, whose timeout the stalls had raised, left links silent for 3 s.
We suspect that the collapsed estimates used to keep those bursts small. We did not run the old daemon with the long FIFOs.
Downloads gained 14 to 21% on the four common seeds, and all six runs with the usual FIFOs recovered within 7.5 s. With the long ones, seed 101 had not regained 90% of its goodput after 11 s.

| Not kept | Reason |
|---|---|
| `TCP_THIN_LINEAR_TIMEOUTS` on links | A heartbeat that the burst drops waits for a timeout that the stall has raised. With linear ones, `late-hosts` still lost links on both seeds |
| Waiting while the own link is merely not overdue | Not built. The last stall on a late probe's way is usually the neighbour's |
| 0.2 s more for a link whose deadline fell in the node's own pause | Seed 101 had 14 instead of 18. That is too little for another rule |

## What stands in the way

- **Loss after a stall**, as above. A process cannot make TCP retransmit.
- **Two stalls of 1 to 2 s in a row** silence a link for 3 s, or hold a probe beside a warning. P2 requires that teardown.
- **Futile moves.** With a late exit, both circuits of a stream stall together. 104 streams made 858 moves and 1,100 builds in 20 s, which tripled the exit's load.
- **Relays that are all late.** With every middle, or every guard, running for 30% of the time on lines of 6 Mbit/s, that load exceeds what remains of them. Chat took up to 10 s, and 11 links had false teardowns.
- **Stalls after a machine's pause did not reproduce.** In `paused-machine`, goodput was back 1.5 s after a pause of 10 s, and after 3 s with 30 downloads and 1% of loss at the server.
- **Short stalls cost about their own time.** With 17% of every host's time lost in stalls of 20 to 70 ms, downloads kept about two thirds of their goodput (before the changes; estimated from the mean of one run). All five hosts of a path ran together for 39% of the time.
