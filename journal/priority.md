# Who goes first

[Bulk weights](bulk-weights.md) has since replaced the weight of short transfers, the timing of the floor and bulk detection.

## Problem

"Quietest circuit first" is easy to say. The design prototype showed that Tor's decayed cell count fails by
seconds when downloads are new or many: with 1,000 of them on 50 Mbit/s, each gets 5 kB/s, and a typing SSH
session (25 kB/s of cells) is the *loudest* circuit on the relay.

Figures here are single runs of `finchway testnet run` on 4 vCPUs under cubic, unless a count is given. The
alternatives are switches in commit `dd8c120`.

## What we built

1. **Low-rate flows**, by the time at which their leaky bucket would be empty. One number is both the
   classifier and the order, and a keystroke beats a 14 kB burst.
2. **The floor**: bulk flows that have waited about 250 ms, in order, within 60% of the rate.
3. **Bulk**, by start-time fair queueing, where a transfer's first two seconds weigh 256 times as much.

## What each part gains by itself

| Without | Scenario | Result | With it |
|---|---|---|---|
| The backlogged flag on cells | `typing-1000`, typing p50 | 4,690 ms | 75 ms |
| | `typing-churn`, added p99 | 709 ms | 8 ms |
| The weight of young transfers | `page-load`, p50 (idle 1,140 ms) | 6,992 ms | 1,293 ms |
| | `short-fetches`, loaded / idle (same noisy machine) | 3.16 | 1.30 |
| The floor | `typing-churn`, longest gap | 4,859 ms | 501 ms |
| The surge detector | `typing-burst`, added p99, seeds 1 to 6 | 65, 81, 29, 62, 67, 68 ms | 33, 68, 46, 51, 52, 29 ms |

The surge detector came after that commit. All its runs failed the delay line's lateness check, so it is the
least certain gain.

**The flag.** Behind the bottleneck, a download held to 5 kB/s is indistinguishable from a chat. Only the node
that reads the server's socket knows better, so it says so, one bit per cell. The bit can only demote, and each
hop still polices the rate. Its price is a slow signal from exit to guard, which the threat model lists.

**Weights, not a decayed count.** A count with a long half-life also makes page loads fast, but 100 new downloads
then hold the old ones at the floor until their totals meet. Weights end after three seconds, and the Jain index of
steady downloads is 1.00. The cost shows under relentless churn: in `typing-churn`, short transfers finish one after
another (Jain 0.30 over the window) and the 20 long downloads live on the floor, at 0.8 Mbit/s together.

## What failed

**Demoting a flow whose queue stands** (the prototype's rule). It is a trap with no exit. One stall of 250 ms made a
typing session bulk; its fair share among 1,000 downloads was below its rate, so its queue never emptied. Median round
trip: 15 s. A slot model without stalls cannot show this.

**Demoting a flow that exceeds the burst size at a relay.** The same trap, found after the first was fixed: after a
stall of a second, the previous hop releases 32 KiB of keystrokes at once. Typing never completed. Now only the origin
can make a flow *stay* bulk; a relay serves an unflagged flow's low rate as interactive and just the excess as bulk. In
a run whose estimator dipped below the typing load itself, round trips went from 4.4 s back to 88 ms by themselves.

**Floor and interactive flows in one deadline order**, the floor 512 ms behind. It needed no share accounting. But
whenever the pacer's rate was too low for the floor, overdue downloads aged past every keystroke. Now interactive flows
are strictly first, and the floor passes them only byte for byte, after they have displaced it for 100 ms.

**Filling an interactive write with whatever else that socket had.** The property test found waits of 1.02 s when all
admitted circuits woke at once: a flow was served repeatedly while other sockets waited. A flow now shares a write only
within 100 ms of the global first deadline.

## A download on an interactive circuit

Relays cannot reorder within a circuit, so the client moves the download away. With detection after 700 ms of bulk
cells, `shared-circuit` added 315 ms at p99: the old queues had not drained two seconds in. At 350 ms it added 11 ms.
(The first run was also on a busier machine.) Page loads were not slowed: 1,486 ms before, 1,464 ms after.

## A floor that falls behind

The independent check woke 89 circuits at once behind a 2 Mbit/s middle, and saw gaps of 1.9 s. The exit could not know
of that bottleneck and had sent large cells, so one cell for each took 0.8 s of the link; the floor had 60% of it, and
fair queueing gave the rest to the flows that the floor had just served. Now a cell from the floor replaces the flow's
next turn, and a floor that is 550 ms behind takes the whole rate. That alone gave 1.09 s; the rest is slack in admission.

## A flood of new circuits

"Least recent traffic first" puts a new circuit ahead of everything. While one client opened 1,000 streams over 4 Mbit/s
relays, the handshake and open cells used up the interactive overdraft at every hop, and another client's chat waited behind
them in the FIFOs. A circuit's first three cells now rank with the floor: ahead of bulk, behind open interactive circuits, and
with a third of the overdraft. Making them bulk would have cost a resume up to a round at each hop.

| Added p99 during the flood, three runs | ms |
|---|---|
| First cells interactive | 101, 128, 184 |
| **First cells with the floor** (`7b5c882`) | 39, 40, 58 |

## Churn starved everything older than 2 s

With 256 times the weight and no bound, 40 users who fetch 10 to 300 kB back to back left 40 streams of 34 kB/s only the floor,
although their fair share was twice that. Short transfers now get their weight for at most half of the uplink, with a burst that
lets one page have all of it for 2 s. One 15 s run each, on 50 Mbit/s relays:

| Weight beyond that half | The 34 kB/s streams, p50 / p99, ms | `typing-churn`: 20 long downloads, Mbit/s |
|---|---|--:|
| Unbounded | 154 / over 10,000 | 0.65 |
| For a transfer's first 150 ms | 94 / 8,821 | 0.89 |
| **For its first 64 KiB** (`d52cdc9`) | 89 / 488 | 0.91 |

The time bound was a wrong guess: at 50 Mbit/s, 150 ms covers a whole 900 kB fetch. The churn's own goodput stayed at 30 Mbit/s,
and loaded fetches of 1 and 5 MiB at 0.40 and 1.29 s. Beside 200 churning users, long downloads still get only a quarter of an equal
share.

## A download that stayed interactive

A trace of `false-teardown` (2 Mbit/s relays) showed two exits sending 37 and 40% of their download bytes unmarked. Once such a
download had lost its mark, it was served at exactly the low rate, and TCP matched its arrivals to that. Arrivals count payload and
service counts cells, which are 3% larger, so the arrival bucket never overflowed again. An origin now also marks a flow whose queue
outlasts its service allowance (`b587cbd`). One 15 s run each afterwards: `typing-1000` added 10 ms, `typing-churn` 9, `shared-circuit` 8.

## A low-rate flow that never caught up

The origin keeps a flow marked until its queue empties. When 300 downloads woke on 10 Mbit/s relays, the surge detector also marked one
14 kB response of a stream that sends one every second. Its fair share was 3 kB/s, so the queue never emptied ([finding 25](promise-check.md)).

| Option | Verdict |
|---|---|
| Remove the mark when the source stops sending into an open window | Not built. It sees only the 32 kB that the exit reads ahead, so not the backlog of a 2 s pause, and it promotes the tail of every short transfer |
| Keep the weight of a young transfer for longer | Not built. In a surge all downloads are young too |
| **Low-rate bytes earn as many bulk bytes at no cost** (`ce06cd0`) | Chosen. Every hop has seen the same history, so the protocol needs no change |

The first 32 KiB earn nothing, since a download's first flight is low-rate too, and the limit of 128 KiB is 4 s at the low rate.

| Independent harness, seven runs each | Runs with a stream 27 s late | Worst added p99 in the next 20 s |
|---|--:|--:|
| Before | 3 | 26 s |
| After | 0; the worst was 0.64 s | 45 ms |

Three earlier runs of the new code had 0.09 to 0.43 s, and up to 127 ms afterwards. One pair of runs each of `shared-circuit`, `page-load` and
`typing-churn` showed the same latency and goodput; the churn's longest gap was 642 ms against 474. A stream without that history, as on
a new circuit, can still fall behind.

## Delays that were not the scheduler's

We logged every write of every circuit at each hop, with its wait and its socket's TCP state.

| Miss | Typing's wait in the scheduler | Cause |
|---|---|---|
| `typing-burst`: 24 to 47 ms in six runs | 0 to 1 ms | In both runs over 30 ms, one estimator pulse left 22 to 26 ms in the guard's FIFO, which a round trip crosses twice |
| `unread-circuits`: p99 of 27 and 32 ms | At most 6 ms | The benchmark accepted 1,000 connections on the thread that also typed and echoed. With that server on another thread: 9.3 and 9.6 ms |

Counting the first 64 KiB of short transfers against their share changed little, and was dropped: the long downloads of
`typing-churn` got 1.02 Mbit/s instead of 0.95.

## A client with several guards

No scheduler sees all circuits of such a client, and TCP divides its downlink by link. `client-downlink` with three guards and eight
downloads, six 15 s runs each:

| | Jain index | Added p99, ms |
|---|---|---|
| A random guard for each circuit | 0.59 to 1.00, median 0.80 | 9 to 35 |
| **Guards in rotation** (`70bf43f`) | 0.80 to 0.98, median 0.89 | 13 to 48 |
| The same, and up to 8 ms more target delay for a small in-flight cap, so that links converge | 0.83 to 0.99, median 0.94 | 4 to 15, and 483 once |

The target of 0.95 is still missed. Rotation cannot know which circuits will be bulk, so splits of 4, 3 and 1 remain. The client could
equalize circuits with credit, but each needs about 8 kB in flight, a quarter of the initial window. That takes a controller of its
own for a configuration that is not the default, and we did not build it.
