# An exit without the privilege stayed congested (K3), and an upgrade opened every window (K22)

**Found by** an independent model's test of the operator's tools. Without any fault, 280 downloads from a server that sends at once opened within 15 s at an exit of 10 Mbit/s.
Its downlink's FIFO filled and stayed full in 7 of 10 runs. After 250 s, 238 of 244 downloads still stalled. An exit with the privilege recovered within 10 s.

## Cause

A prototype found three causes by captures and ablation. All three open windows without a lease.

1. **The trigger.** A server that speaks first gets 57 kB from the handshake's window. The opens took 8.5 of the 10 Mbit/s.
2. **Loss looks like silence.** The exit restored the window of a server that waited for its retransmission timeout, which admitted another 57 kB.
3. **An unlocked buffer grows with each out-of-order segment** (`tcp_rcvbuf_grow`). The ACKs of those segments opened about 60% of all window, and turns about 5%.

An upgrade had the same effect. Inherited transfers started as idle, and an idle stream is read without a lease.

## Fix

- Until 3 s after a queue of 50 ms, an exit without the privilege locks its buffers and defers restorations, the latter for at most 30 s.
- An inherited stream with unread bytes or a narrow window starts as receiving, and the first 3 s count as congested.
- A first window is limited like an answer's while the downlink is loaded.

## What failed

The prototype's figures:

| Variant | Result |
|---|---|
| The deferral without the lock | The case fails 7 of 7 |
| The lock without the deferral | It fails 2 of 2 |
| A permanent lock | Cuts 71 of 180 pushed replies |
| Leased restorations | A FIFO of 96 ms after a dip of the line |
| No retention, with two flights for every turn | The last gap is 52 s, and `exit-downlink` breaks P4 |
| No retention, with one locked flight | Cuts 39 of 180 pushed replies |

We expected the limit on first windows to remove the trigger. It does for a distant server. A near one has sent over a first flight before the worker sees the socket, and a trace showed 52 kB for each open,
with 2 to 5 turns in 200 ms for all running downloads. Those stalled for up to 11 s. So only the connection itself can wait.

**Making it wait** was commit `0da4300c`, and is removed. The exit remembered each address and port that had sent a first flight unasked, and spaced connections to those to half of the downlink. The case's stalls fell to 5 s.
But an independent test showed that this was a queue without a bound, shared by all such servers, which charged a greeting of 15 kB as a whole window. 115 of 200 connections timed out, and another user waited 14 s.
A wait with a bound only delays the overload, and the table revealed who had been contacted. Refusing such streams is the option that we have not tried.

**Deferring every restoration** cut replies. An independent test kept the downlink full from another program, and 11 of 12 servers still had a narrow window 5 s after their download.
Restorations now pass up to 15% of the rate, with a burst of 5 s of that. That test then cut 0 and 2 of 12 replies, and the case passed three runs of three. Beyond that rate, such a reply can still be cut. The lock [cut replies too](n-foreign-queue-cuts-late-replies.md).

## Tests

`ingress::tests::congestion` has one for the lock and the deferral, one for the deferral's bound, one for first windows and one for an upgrade.

## Results

These were measured with that wait, which acts only in the case and in the greetings. Without it, the case passed four runs of four.

| | Before | After |
|---|---|---|
| The case, 30 to 40 s after the opens | 241 of 241 downloads stalled; the FIFO is full | None in three runs; chat takes 0.2 s |
| Chat while the streams open | | At most 0.5 s |
| `unprivileged-exit:dip`, longest gap (Linux 6.12, three seeds) | 6.6 to 16 s | 2.2 to 5.1 s |
| An upgrade with 150 downloads and the privilege: longest gap, and exchange | 3.6 and 2.6 s | 1.05 to 1.07 s, and 0.6 to 0.8 s |
| `upgrade:full-exit`, longest gap | 1.7 to 2.1 s | 1.2 to 1.5 s |
| `exit-downlink`, added p99 with and without the privilege (newest kernel, three seeds) | 30 and 37 ms | 28 and 41 ms |
| `surge`, added p99 and longest gap | 37 ms, 610 ms | 34 ms, 671 ms |
| `symmetric-50`, added p99 on the newest kernel and on 6.12 | 6.2 and 6.6 ms | 8.9 and 6.0 ms |
| Replies that were cut, of 1,200 greetings at 10 Mbit/s | 104 | 137 |

The runs of 30 greetings cut 0 to 15 each, so that difference is about 1.3 standard deviations. No requested reply was cut, of 360 before and after.

## What remains

**P4 after an [upgrade of a full exit](k22-upgrade-stalls-full-exit.md).** Rebuilding the circuits brings about 3 kB for each stream over the downlink, which took 0.6 s for 160. Turns get almost nothing meanwhile, and a stream may already have waited 0.4 s for its turn.

**P4 at a full exit without the privilege.** Linux closes a window below a sixteenth of the buffer, and the buffer must hold two first flights. In the case, a retaining turn thus brought about 4 kB, and a round of 280 took 2 s.
The released version has the same 2 s if the streams open slowly enough to avoid its congestion.

**The trigger.** Near servers that speak first still take their first windows without a lease. While such streams open faster than the line carries them, running downloads stall for up to 11 s.

Cost: in the table of results, `exit-downlink` without the privilege added 41 ms instead of 37, and `surge` had a gap of 671 ms instead of 610. The lock and the deferral [cut late replies](n-foreign-queue-cuts-late-replies.md).
## One flight for servers that speak first

With the privilege, a new connection now gets the [small unlocked buffer of a surge](../surges-without-withdrawal.md) while input without a lease takes a fifth of a full line.
Without it that cannot be undone, since the smaller size lowers `rcv_ssthresh`.

| The case's longest gap during and after the opens, in real time | Before | After |
|---|--:|--:|
| With the privilege | 4.4, 4.8 s | 1.8, 3.0 s |
| Without | 4.8 s | 4.1 s, unchanged code |
| Plain TCP from the exit's host | 35 s, and still growing | |

We considered spacing the connections again, and refusing those beyond a bounded wait. By calculation that refuses about half of the case's 280 downloads, which now all succeed.

Ten seconds later, the 280 transfers had gaps of 1.4 to 1.6 s with the privilege, as before, and of 0.5 to 1.1 s without. In virtual time they have 0.45 to 0.65 s in both modes.
The difference is probably that merged segments let a least turn bring 3 kB.

`running_downloads_move_while_the_first_flights_of_servers_that_speak_first_fit_the_line` fails without the rule.
