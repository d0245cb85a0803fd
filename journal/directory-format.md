# Directory: list format and cold start

## Problem

With 6,500 relays, a first download may have 2 MB and an hour of updates 100 kB, although each of up
to nine authorities signs its own list. The whole network must start within two minutes. The commands are
[below](#details-of-version-2). The churn of the generated network is an assumption.

## First download

Nine lists of 6,500 relays, at 1da6439. Times are single runs on a loaded machine.

| Encoding | Size | Compression time |
|---|---|---|
| Each list by itself, Zstandard level 1 | 5.91 MB | |
| Lists concatenated, level 1 | 5.97 MB | 25 ms |
| Lists concatenated, level 3 | 1.86 MB | 27 ms |
| Lists concatenated, level 9 | 1.13 MB | 137 ms |
| One table of records, uncompressed | 1.58 MB | |
| One table, level 1 | 1.35 MB | 3 ms |
| **One table, level 3** | **1.13 MB** | 8 ms |
| One table, level 9 | 1.06 MB | 43 ms |
| One table, level 19 | 1.02 MB | 546 ms |

The table also shares each record in memory. The first version used level 1, on the guess that keys
are incompressible and the level cannot matter. Level 3 saved 16%.

## Updates

Stored diffs between epochs would need a chain of 30 for one 15-minute update, and 2,880 for a day.
Instead a relay keeps its slot in an array, and each slot has the time of its last change. A diff is
a filter over the current list. After 1, 6 and 24 hours it had 49, 242 and 666 kB (level 1).

The first version resent a changed slot whole and missed the target. Most changes are to weights, so
each slot got a second time, for changes to anything else. Both rows are at level 1:

| | Updates per hour: 3, 5, 9 authorities | First download, 9 authorities |
|---|---|---|
| Whole slots (fbb2397) | 89, 97, 108 kB | 1.15 MB |
| Weights alone (1da6439) | 28, 35, 50 kB | 1.35 MB |

## Cold start

Three authorities, 6,500 relays and 1,000 clients on an otherwise idle 32-core machine. Ranges are
over three runs. The first and last rows ran alternately on one machine.

| | Last relay listed | Last client usable | CPU of one authority | Bytes that one relay downloads |
|---|---|---|---|---|
| First version (b506e8c) | 112 to 123 s | 94 to 107 s | 164 to 184 s | 0.54 to 1.05 MB |
| Less load on authorities (1fe4706) | 35 to 36 s | 44 to 45 s | 79 to 85 s | 0.54 to 1.55 MB |
| References to held records (bb751b6) | 32 to 33 s | 38 to 41 s | 54 to 72 s | 0.54 to 0.59 MB |

The update interval grows with the number of listed relays, but a node without a list does not know
that number. In the first version, 7,500 nodes each asked three authorities every second, and a busy
authority refused after it had paid for the TLS handshake. Commit c0012f1 made three changes that
were not measured apart: responses report the network's size, requests wait up to 5 s for their
turn, and first downloads within one second share one encoding.

That exposed the next cost. Authorities sign their first lists at different moments, and each late
list brought all records again. A large update now refers to slots of a list that the receiver has.

Two earlier runs on 10 overloaded cores took 170 s before c0012f1 and 198 s after it, which wrongly
suggested that the change was a loss. The second showed a real limit, though. An authority withholds
its first list until one epoch brings under 1% new relays, so that clients do not all pick guards
among the earliest relays. A one-second lull at the very start released a list of 5 relays.

## A download for each of 60,000 clients

The first whole-network runs shared each download among 20 clients, which hid a collapse. In a cold
start the caches are empty or busy, so clients fell back to the authorities. There they displaced the
relays, which therefore stayed empty.

| Clients, each its own process | Relays, authorities, machines | Before | After `30df0a5` |
|---|---|---|---|
| 4,200 | 600, 1, 6 | 61 s | 86 s |
| 17,500 | 1,900, 3, 50 | not finished after 130 s | 71 s |
| 60,000 | 6,500, 9, 180 | not run | 110 s |

One run each, until the last client was ready. The first row ran at 80% CPU with an update interval of
3 s, and there the change was a loss. Its parts were not measured apart:

- A client keeps its referral, and waits for caches that answer for three update intervals.
- It asks two authorities in a round and not all, and backs off to 8 s while none answers.
- An idle cache serves at 40% of its uplink. At 10%, 3,445 guards of 5 Mbit/s need 160 s for the 34 GB.

At full size the guards served 34 GB and the authorities 8.7 GB. The median client downloaded 0.6 MB.
We did not give authenticated relays precedence at an authority: refused clients would still have cost
it a handshake each.

Two side effects showed only at this size. All clients with the same configured `guards` used the first
as their cache, and that guard's uplink overflowed, so the list is now shuffled. And 40% of a fast
uplink is more than an idle relay's pacing rate. Some 33 to 62 Mbit/s guards measured a capacity below
6 Mbit/s and refused circuits, most likely because the directory had exhausted their pacer. The charge
is now scaled to the pacing rate; we have not repeated the run since.

## What breaks first at 65,000 relays

1. **The first download from a slow cache.** 13.4 MB at a tenth of a busy uplink meets the 2-minute
   limit only above 9 Mbit/s, and the client's 30 s wait only above 36 Mbit/s. Clients would need to
   fetch parts from several caches, or a verifiable sample of the list.
2. **Applying an update**: 565 ms of one core, because every list is hashed and every vote counted
   again. That is 0.06% of a 15-minute interval, so it stays. A hash tree over the slots would make
   it proportional to the diff.
3. **A relay's memory**, which grows with relays times authorities. It was not measured at this size.

Path selection does not break: 5 µs at 6,500 relays and 8 µs at 65,000, by weighted draws with
rejection. Its worst measured case, a port that no exit allows, scans all exits in 0.9 ms.

## Figures of version 1

All are from an AMD EPYC virtual machine with 32 cores, in three runs.

A generated network with 9 authorities, in which each hour 2% of the relays are replaced and 10%
change their weight. Sizes exclude TLS and TCP. Times are medians, on one core.

```sh
cargo test --release --lib -p finchway-directory benchmark -- --ignored --nocapture
```

| | 6,500 relays | 65,000 relays |
|---|---|---|
| First download | 1.13 MB | 13.4 MB |
| Updates per hour | 48 kB | 417 kB |
| Sign a list | 4.7 ms | 85 ms |
| Serve an update | 0.26 ms | 3.8 ms |
| Serve and apply an update | 28 ms | 565 ms |
| Serve a first download | 29 ms | 456 ms |
| Serve and apply a first download | 61 ms | 1.1 s |
| Select a path | 5 µs | 8 µs |

A cold start of a testing network on loopback. Three authorities and one relay are ordinary daemons.
Another 6,500 relays and 1,000 clients run only their directory code, in 20 processes, each node
with its own lists. Caches serve as on a 5 Mbit/s uplink.

```sh
crates/finchway-directory/examples/measure-cold-start.sh
```

| | Range |
|---|---|
| Every relay is listed after | 32 to 33 s |
| Every client has a usable directory after | 38 to 41 s |
| Idle relay | 16 to 17 MiB RSS, 0.3% of a core |
| Authority during the start | 54 to 72 s of CPU, 1.1 to 1.5 GB sent, peak RSS 96 to 132 MiB |
| Authority afterwards | 14 to 17% of a core |

At `a1b9a4b`, in one run on 8 cores with the arguments `3 6500 20`, the idle relay had 19 to 21 MiB.

## Details of version 2

- From 100 relays on, an authority refers a new client to guards.
- After a record changes, an authority also votes for the previous one until a majority has the new one, for at most an hour.
- A listed weight changes when it is off by over an eighth.
- Failed tests of a relay count if they are 3 epochs apart and other relays pass. A refusal for lack of capacity is no failure.
- Handshake keys derive from the identity key, and overlap by a week.
- A lying minority changes no record and keeps weights within the honest range, but can enlarge updates to the size of a first download.
- Saved lists can be 10 minutes old.

These commands measure sizes and times, and a cold start with 6,500 relays:

```sh
cargo test --release --lib -p finchway-directory benchmark -- --ignored --nocapture
crates/finchway-directory/examples/measure-cold-start.sh
```
