# Performance of release 0.1.0

Past runs, with the commands of that release. [Performance](../docs/performance.md) has the current figures.

With 40 downloads saturating all three relays, chat over a 65 ms path has a p99 round trip of 75-86 ms.
Tor's is 540-1,003 ms, or 133-413 ms when tuned. [Capacity](capacity-0.1.md) covers CPU cost and busy
relays, and [fault testing](../docs/fault-testing.md) covers failures.

## Method

```sh
scripts/performance/list-runs | scripts/performance/execute-runs DIR    # 10 hours; grep or split the list
scripts/performance/format-tables DIR/*/report.json                     # needs jq
finchway testnet plot --workload chat DIR/saturated-path.*.cubic.1 > plot.svg
```

- Each run had an AMD EPYC guest with Linux 7.3 to itself. The guests shared their hosts, so their
  speed and noise varied. No relay was told its rate. [Test networks](../docs/testnet.md) describes the emulation.
- Finchway's runs are from commit `6e2a8a6`, with 4 vCPUs, or 8 for `cross-traffic-30` and `-300`. The runs of Tor, `kist` and `fifo` and
  both plots are from earlier batches with 8 vCPUs, on `bee00e8` or, for Tor outside `saturated-path*`, `page-load` and `large-fetches`, `588cb62`.
- The peer is Tor 0.4.9.11. "Tuned" sets `KISTSockBufSizeFactor 0`.
- No run was repeated for its result. † marks those that failed an `emulation` check: 35 of the default scheduler's 372,
  and 19 of Tor's 156. Ranges in tables include them, and figures in the text do not.
- The columns "cubic" and "bbr" are Finchway under that host default. Tor's columns list cubic first, then bbr.
- Times are in ms and goodput is in Mbit/s, unless stated. *Added* is loaded minus idle. *Over bare* is
  minus the same percentile through plain TCP forwarders. ∞ means that over 1% of exchanges were still
  unanswered 10 s after the measurement.

## Three saturated relays

Each relay has a 50 Mbit/s uplink and a 100 ms FIFO. `saturated-path` has 40 chat streams and 40 downloads:

| System | TCP | Idle p50 over bare | Added p50 | Added p99 | Loaded p99 over bare | Goodput |
|---|---|---|---|---|---|---|
| Finchway | cubic | 0.91-1.37 | 1.88, 1.64, 1.07 | 7.7, 15.2, 5.5 | 11.3, 18.3, 9.4 | 40.6, 40.5, 40.7 |
| Finchway | bbr | 0.71-0.83 | 0.83, 0.47, 1.14 | 3.4, 6.2, 6.3 | 7.2, 8.9, 7.8 | 40.7, 40.8, 40.8 |
| Tor, tuned | cubic | 48.5-50.1 | 129, 115, -13.3 | 162, 119, -42 | 262, 235, 65.7 | 40.1, 40.2, 14.9 |
| Tor, tuned | bbr | 52.8-55.5 | 83.3, 69.9, 80.7 | 151, -122, 215 | 280, 324, 345 | 38.9, 37.3, 38.6 |
| Tor | cubic | 47.3-48.8 | 451, 446, 481 | 704, 830, 735 | 809, 935, 841 | 39.9, 39.8, 40.1 |
| Tor | bbr | 50.8-52.1 | 158, 164, 136 | 339, 393, 360 | 469, 515, 486 | 38.9, 38.7, 38.9 |
| Finchway, `kist` | cubic | 1.86 | 619 | 864 | 870 | 42.7 |
| Finchway, `kist` | bbr | 3.4 | 134 | 313 | 321 | 41.3 |
| Finchway, `fifo` | cubic | 0.72 | 959 | 1283 | 1284 | 43 |
| Finchway, `fifo` | bbr | 1.74 | 743 | 1030 | 1033 | 41.8 |

![Latency under load of Finchway's three schedulers and of Tor](images/saturated-path.svg)

`saturated-path-200` has 200 downloads:

| System | TCP | Idle p50 over bare | Added p50 | Added p99 | Loaded p99 over bare | Goodput |
|---|---|---|---|---|---|---|
| Finchway | cubic | 0.54-3 | 0.35, -1.4, 0.06 | 4.3, 3.7, 7.8 | 7.9, 15.2, 9.1 | 40.9, 40.5, 40.9 |
| Finchway | bbr | 0.61-0.85 | 0.07, 1.48, 0.31 | 4.1, 11.2, 5.4 | 7, 13.9, 6.7 | 40.9, 40.6, 40.8 |
| Tor, tuned | cubic | 47.8-48.4 | 45.7, -11.3, 29.6 | 50.2, -31.7, 12.3 | 159, 66.1, 125 | 40.2, 35, 39.9 |
| Tor, tuned | bbr | 52.3-54.2 | 65.4, 101, 106 | 112, 189, 128 | 277, 297, 286 | 38.7, 39.1, 38.9 |
| Tor | cubic | 46.2-50.1 | 575, 434†, 488 | 904, 743†, 818 | 1009, 840†, 929 | 39.6, 37.7†, 38.2 |
| Tor | bbr | 52.6-54.2 | 204, 196, 310 | 464, 360, 418 | 585, 490, 589 | 38.2, 38.7, 38.6 |
| Finchway, `kist` | cubic | 2.3 | 519 | 819 | 824 | 42.3 |
| Finchway, `kist` | bbr | 3.2 | 215 | 430 | 438 | 41.5 |
| Finchway, `fifo` | cubic | 0.66 | 1247 | 1843 | 1843 | 42.7 |
| Finchway, `fifo` | bbr | 2 | 906 | 1159 | 1163 | 41.6 |

Tor is about 50 ms above the bare path when idle, and tuned Tor can get faster under load, so compare
the loaded p99 over bare.

## Other bottlenecks and loads

Added p99, then Finchway's loaded p99 over bare and its goodput. The `description` in each scenario
file says what it does.

| Scenario | Target | cubic | bbr | Tor | Tor, tuned | Loaded p99 over bare | Goodput | Tor's goodput |
|---|---|---|---|---|---|---|---|---|
| `asymmetric-exit` | 50 | 42, 61, 43 | 39, 42, 35 | - | - | 36.4-70.1 | 10.6-12.3 | - |
| `client-downlink` | 50 | 5, 15, 3 | 17, 14, 5 | 631, 231† | 3, 40 | 5.9-21.3 | 16-16.8 | 15.3-17.1 |
| `client-duplex` | 50 | 35, 29, 31 | 59, 47, 9 | - | - | 4.5-61.5 | 10.4-11.8 | - |
| `client-uplink` | 50 | 5, 7, 4 | 4, 4, 7 | 791, 87 | 47, 10097 | 5.7-8.3 | 4.2 | 4.2-4.3 |
| `cross-traffic-1` | 30 | 10, 7, 8 | 7, 9, 107† | 710, 438 | 283, 10956 | 9.2-113 | 118-124 | 90.7-94.3 |
| `cross-traffic-30` | 30 | 4, 5, 7 | 5, 4, 6 | ∞, 342 | 7744, ∞† | 4.8-10 | 122 | 120-125 |
| `cross-traffic-300` | 30 | 7, 18, 9 | 8, 9, 8 | ∞†, 385† | 245†, 1290† | 8.7-18.9 | 109-110 | 98.4-125 |
| `cross-traffic-300-pinned` | 30 | 9, 9, 9 | 8, 9, 10 | - | - | -26.4 to -1.05 | 110 | - |
| `exit-downlink` | 50 | 53, 44, 34 | 43, 34, 35 | 7803, 10377 | ∞, 109† | 34.5-54.7 | 14.4-14.6 | 7-13.5 |
| `home-relay` | 50 | 8, 8, 7 | 10, 7, 6 | ∞, ∞ | ∞, ∞† | 8.4-12.7 | 6-6.1 | 6.5 |
| `jitter` | 50 | 4, 5, 9 | 3, 5, 4 | 316, 330 | -41, 191† | 4-9.5 | 40.5-41.4 | 39.3-40.5 |
| `relay-downlink` | 50 | 22†, 23, 26† | 7, 18, 18† | 362, 242 | 198, 528 | 7.5-26.5 | 38.4-40.4 | 40.4-41.4 |
| `relay-downlink-40` | 50 | 21, 19, 21 | 9, 12, 36† | 564†, 649 | 221, 469 | 8.7-36.9 | 38.4-40.4 | 40.5-41 |
| `route-change` | 110 | 65, 60, 67 | 60, 61, 68† | 461†, 499 | 57, 337 | 63.3-74.7 | 38.8-41 | 37.5-39.4 |
| `shaper-burst` | 50 | 15, 25, 23 | 14, 11, 17 | - | - | 12-27.5 | 8-8.2 | - |
| `shared-circuit` | 50 | 5, 4, 7 | 6, 6, 6 | 1542, 1417 | 1596, 1493 | 6.8-9 | 40.7-41 | 39.1-39.5 |
| `shared-slow-circuit` | 50 | -4, 12, 15 | 4, 8, 6 | - | - | 4.7-18.4 | 41.1-42.5 | - |
| `shared-uplink` | 50 | 7, 16, 19 | 13, 16, 10 | 401, 238 | 128, 0 | 8.8-19.3 | 40.8-41.7 | 40.4 |
| `symmetric-churn` | 50 | 42, 40, 34 | 45, 35†, 44 | - | - | 42.9-50.4 | 13-14.6 | - |
| `symmetric-line` | 50 | 74, 61, 218 | 56, 76, 73 | - | - | 59.6-223 | 5.1-5.8 | - |
| `symmetric-relay` | 50 | 13, 12, 13 | 13, 14, 13 | 767, 2541 | 1660, 494 | 14.5-17.4 | 6.7-6.8 | 6.3-6.6 |
| `symmetric-short-fifo` | 50 | 29, 45, 29 | 30, 30, 29 | - | - | 30.8-47.6 | 10.8-11.3 | - |
| `symmetric-slow-exit` | 50 | 76, 65, 76 | 72, 68, 55 | - | - | 59.5-78.4 | 7-7.2 | - |
| `symmetric-uploads` | 50 | 29, 36, 27 | 31, 45, 63† | - | - | 29-63 | 8.5-9.4 | - |
| `typing-1000` | 30 | 9, 16, 8 | 8, 7, 8 | ∞, ∞ | ∞, ∞ | 7.9-19.5 | 34.1-34.9 | 39.8-41.1 |
| `typing-burst` | 30 | 19, 17, 14 | 20, 15, 18 | 7438†, 9194 | 9825†, 8463 | 15.1-22 | 50.5-51.3 | 56.8-57.3 |
| `typing-churn` | 30 | 12, 8, 8 | 30, 9, 9 | ∞, ∞ | ∞, ∞ | 8.6-31.5 | 36.4-37.4 | 38.2-39.4 |

`route-change` includes 60 ms of new propagation delay. The goodput of `typing-burst` is a sum over two
workloads of different duration. Tor's stalls of several seconds in `client-uplink` and the
`cross-traffic` rows have no known cause, and may come from the private test network.

## Fetches on a new circuit

Beside 40 downloads, unless marked idle. The page is 2.5 MB in 70 requests. The targets are 1.2 times
the idle time for short fetches, and half of Tor's time for the page.

| Scenario | Median | cubic | bbr | Tor | Tor, tuned |
|---|---|---|---|---|---|
| `short-fetches` | First byte, ms | 162†, 138, 226† | 140, 137, 137 | 1521, 777 | 404, 884 |
| `short-fetches` | First byte, loaded over idle | 1.18†, 1, 1.56† | 1.01, 1, 0.99 | 8.1, 4 | 2.4, 5 |
| `short-fetches` | 50 KiB, loaded over idle | 1.22†, 1.02, 1.72† | 1.01, 1.05, 1.03 | 6.3, 3.2 | 1.9, 4 |
| `page-load` | Idle page, s | 1.18, 1.21, 1.16 | 1.24, 1.19, 1.23 | 2.1, 2, 1.93, 1.93, 1.88, 1.98 | 1.98, 1.94, 1.95, 1.99, 1.93, 2 |
| `page-load` | Page, s | 1.22, 1.36, 1.28 | 1.44, 1.36, 1.38 | 7, 8.6, 7.7, 4.4, 4.6, 5 | 4.4, 3.3, 9.9, 7.1, 4.5, 5.3 |
| `large-fetches` | 1 MiB, s | 0.4, 0.42, 0.47 | 0.41, 0.4, 0.58 | 3.3, 3.3, 3, 1.85, 2.1, 1.89 | 0.73, 1.41, 1.34, 1.85, 2.2†, 2.6 |
| `large-fetches` | 5 MiB, s | 1.31, 1.34, 1.34 | 1.32, 1.32, 1.33 | 27.3, 27.8, 28.1, 27.6, 28.3, 27.3 | 34.5, 26.7, 25.7, 27.2, 28.7†, 29.1 |

![Page load time under load](images/page-load.svg)

## Changing and shared uplinks

A 50 Mbit/s uplink falls to 25 (`rate-change`) or 10 (`rate-collapse`), and returns 13 s later. Latency has
recovered from the fall when the added p99 is within 50 ms, and the rate from the return at 90% use. The
targets are 2 s and 4 s. In `greedy-flow` another program fills the uplink's FIFO, and in `shared-uplink`
a second relay uses the link. The target for both is a goodput of 17.5.

| Scenario | Value | cubic | bbr | Tor | Tor, tuned |
|---|---|---|---|---|---|
| `rate-change` | Latency recovery, s | 0.22, 0.14, 0.16 | 0.16, 0.16, 0.16 | 12.8, 12.1 | 0, 5.7 |
| `rate-change` | Rate recovery, s | 1.45, 1.01, 1.12 | 1.09, 1.05, 0.75 | 0.52, 0.54 | 2.1, 0.55 |
| `rate-collapse` | Latency recovery, s | 0.57, 0.65, 0.65 | 0.76, 0.63, 0.56 | 12.8, 12.5† | 12.8†, 6.2 |
| `rate-collapse` | Rate recovery, s | 1.45, 2.4, 2 | 2, 1.78, 1.08 | 0.59, 0.78† | 2.1†, 0.71 |
| `greedy-flow` | Goodput | 20.4, 21.7, 20.2 | 20.4, 22.3, 21.2 | 25.2, 17.5† | 11.5, 15.5 |
| `greedy-flow` | Added p99 | 292, 284, 288 | 106, 92.6, 99.8 | 347, 815† | 225, 479 |
| `greedy-flow-first` | Goodput | 18, 15, 22.1 | 18.4, 14.5, 20.5 | - | - |
| `shared-uplink` | Lower goodput | 19.8, 19.3, 19.2 | 19.8, 20.6, 19.9 | 13.9, 20.1 | 18.8, 19.6 |

## One download

`single-download-CASE`: idle 100 Mbit/s relays with the named hop RTT. The lossy cases lose 0.1% of
packets on each of the four hops at 50 ms, and 1% otherwise. The first two columns are the goodput of plain
TCP over one such hop, and the others are percentages of it. The target is 85.

| Case | Plain cubic | Plain bbr | cubic | bbr | Tor | Tor, tuned |
|---|---|---|---|---|---|---|
| `1ms` | 85.2-95.6 | 94.1-94.7 | 95†, 92, 91 | 92, 92, 92 | 72, 71 | 72, 72 |
| `1ms-lossy` | 60.1-64.5 | 93-93.4 | 125, 128, 137 | 92, 92, 93 | 53, 53 | 7, 46 |
| `200ms` | 72.8-86.6 | 59.9-66.5 | 100, 118, 119 | 142, 144, 129 | 6, 7 | 3, 6 |
| `200ms-lossy` | 0.8-1.1 | 42.2-51.6 | 6967, 7918, 5775 | 125, 136, 122 | 71, 4 | 3, 3 |
| `50ms` | 95.4-95.5 | 92.4-93 | 91, 91, 91 | 94, 93, 93 | 20, 14† | 22, 15 |
| `50ms-lossy` | 8.1-9.8 | 89.7-92.8 | 863, 1076, 925 | 91, 97, 95 | 66, 11 | 11, 10 |

A lossy link changes to BBR under either default, which is why it exceeds plain cubic so far. On a host
that does not offer BBR, the lossy cases can miss the target.

## Random networks

Added p99 of the worse interactive workload, on scenarios from `finchway testnet random --seed N`.
Seeds 900 to 909 were used to develop the downlink budget. Seeds 946 and 949 led to later changes; the others were never used for tuning.

| Seed | Relays | Idle p50 | cubic | bbr | Goodput |
|---|---|---|---|---|---|
| 900 | 5 | 173-210 | 37, 33, 53 | 38†, 60, 52 | 41-43.2 |
| 901 | 5 | 44-47.1 | 16, 28, 10 | 6, 5, 7 | 10.9-11 |
| 902 | 5 | 137-188 | 11, -18, 14 | 9, 12, 10 | 12.7-26.8 |
| 903 | 7 | 60.9-93.8 | 9, 13, 76† | 60†, 28†, 6 | 52.9-58.4 |
| 904 | 5 | 93.4-100 | 42, 37†, 40 | 41, 43†, 36† | 34.9-41.5 |
| 905 | 8 | 81.6-95.2 | 41†, 40†, 61† | 49†, 25, 16 | 60-90.7 |
| 906 | 7 | 184-201 | 26, 36, 14† | 31†, 14, 20 | 27.6-48.6 |
| 907 | 5 | 126-166 | 2, 34†, 4 | 35, 7, 5 | 10.7-29.7 |
| 908 | 6 | 98.9-136 | 5, 8, 24† | 5, 5, 14 | 17.4-18.4 |
| 909 | 7 | 110-134 | 11, 16, 10 | 10, 7, 8 | 21.9-30.2 |
| 940 | 6 | 114-131 | 14, 36†, 13 | 18, 12, 11 | 33.1-33.9 |
| 941 | 5 | 29.9-58.7 | 10, 11, 31† | 11, 8, 19 | 7.7-8 |
| 942 | 6 | 134-140 | 20†, 5, 8 | 6, 7, 5 | 7.8-8.3 |
| 943 | 6 | 95.3-125 | 8, 7, 9 | 7, 10, 5 | 5.8-5.9 |
| 944 | 4 | 61.9-68.3 | 6, 8, 7 | 4, 5, 6 | 11.5-11.9 |
| 945 | 4 | 62.5-82.3 | 7, 13, 13 | 8, 12, 9 | 7.6-8 |
| 946 | 7 | 110-145 | 136, 97, 27 | 11, 36, 121 | 10-10.3 |
| 947 | 7 | 89.1-111 | 13, 11, 8 | -1, 4, 7 | 15.3-15.7 |
| 948 | 9 | 79.7-116 | 24†, 27, 64† | 14†, 63†, 13 | 52.9-57.1 |
| 949 | 9 | 134-220 | 105†, 11, 7 | 68†, 10, 8 | 28.9-37 |

## Missed targets

No Finchway run with the default scheduler had a wrong byte, a failed stream or a gap of over a second. These are all the misses of
valid runs.

| Target | Result | Cause |
|---|---|---|
| Saturated path: added p99 within 15 ms, idle within 2 ms | 15.2 ms in one of twelve runs, and 3 ms when idle in another | Not traced |
| Saturated path: loaded p99 over bare a tenth of tuned Tor's | Medians are 14 to 42 times lower, but the worst pair of runs only 3.6 times | Tuned Tor is fast whenever it leaves the link partly empty |
| Typing adds at most 30 ms | 30.5 ms in one of 18 runs | Not traced |
| A full downlink adds at most 50 ms | `symmetric-slow-exit` 55-76 ms and `symmetric-line` 56-218 ms in all runs. Three other scenarios 53-61 ms, each in one of six runs | The first flights of new transfers, in the downlink's FIFO. `symmetric-line` sums three relays |
| The same on any network | 52 to 136 ms in 6 of 96 random runs | The downlink of an exit (900). A client's short FIFO overflows (946) |
| 35% beside a greedy flow | `greedy-flow-first` keeps 29-30% in two of six runs | The share that TCP gives a late connection |

Several downlink scenarios set no bound on use, and some use less than 90% of their link. `home-relay` moves 7% less than Tor, and
`typing-1000` 15% less, because slow circuits send small cells.

Outside these tables, the [promise check](promise-check.md#fifth-check) found longer delays when many transfers start at once
on relays with a slow downlink. [The scheduler's limits](../docs/scheduler.md) summarize them.
