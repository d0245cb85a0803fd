# Which daemon the fixes of 0.3 start from

CI had refused the work after `6cee33f` for [one flaky test](f56-capacity-search.md). It was recovered without its history, and is commit `2c2ac9e`. Other entries
call it `9795783` and `c449cec`, and name further commits of it that no longer exist.

We kept it for two reasons:

- Its sweeps break fewer promises. Of 200 random networks 5 miss P3 and none P4, against about 40. `surge`, `slow-client` and `many-links` mostly hold.
- The 50 reproduction scripts of the known bugs showed no new kind of loss, crash or wrong answer on it.

It brought these bugs along:

| Bug | State |
|---|---|
| `Open`, `MoveRequest` and a refusal reason had changed within link protocol 2. An independent model's test showed that a client of `6cee33f` reported itself ready, and then hung | The link protocol has version 3, so the TLS handshake fails. `wire_vectors.rs` pins it. A network upgrades as a whole |
| `docs/failure.md` promised only 16 KiB before a reset | The full promise is back |
| `fault-short-cuts` adds 126 to 371 ms, instead of 19 | [Open](f47-false-teardowns.md) |
| `busy-exit:symmetric` adds 519 ms and `busy-middle:symmetric` 38, instead of 90 and 11 | Part of F53 |
| Findings 17, 20 and 22 to 27 of [its check](../promise-check-release.md) | Each is in the entry of the bug that it resembles |

The capability in a relay's record stays 1. Raising it would have made every relay of a saved list unusable at the first start after an upgrade, guards included.

## What the fixes cost on loopback

`cargo bench -p finchway --bench interfaces` ran alternately on `2c2ac9e` and `ff38859`, three times each, on an otherwise idle machine with 32 cores. The later build waited longer for its host's CPUs, which may explain some of this.

| | Before | After |
|---|---|---|
| 1 GiB down through SOCKS, s | 2.37, 3.33, 2.77 | 2.93, 2.67, 2.81 |
| Up through SOCKS | 2.77, 2.94, 3.50 | 2.96, 3.12, 3.08 |
| Down through `connect` | 2.35, 2.60, 3.15 | 2.44, 2.40, 3.26 |
| Up through `connect` | 2.65, 2.89, 2.95 | 2.98, 3.04, 3.41 |
| Down from an endpoint | 2.60, 2.72, 3.01 | 3.43, 2.80, 2.86 |
| Up to an endpoint | 2.88, 2.91, 2.76 | 3.20, 3.24, 3.59 |
| Short SOCKS streams a second, one at a time | 633, 564, 598 | 549, 529, 497 |
| 32 at a time | 5,378, 5,616, 5,053 | 5,417, 5,230, 4,810 |
| The same, each with its own credentials | 2,111, 2,387, 2,340 | 1,972, 1,919, 1,847 |
| The same through `connect` | 1,595, 1,598, 1,740 | 1,270, 1,319, 1,159 |

The same comparison of `b52484f` and `5e86091` covers most later fixes. The last row is bound by the client's CPU. Its profile is flat, which fits many small writes since streams share cells.

| | Before | After |
|---|---|---|
| 1 GiB down through `connect`, s | 2.54, 2.25, 2.45 | 2.89, 2.29, 2.59 |
| Up to an endpoint | 3.92, 3.99, 3.59 | 3.96, 3.57, 3.73 |
| Short SOCKS streams a second, one at a time | 548, 547, 544 | 509, 501, 525 |
| 32 at a time, each with its own credentials | 2,236, 2,152, 2,311 | 1,703, 1,803, 2,074 |
| The same through `connect` | 1,277, 1,321, 1,394 | 1,062, 1,021, 1,014 |
| Opening 10,000 connections, s | 1.76, 1.75, 1.79 | 2.04, 2.17, 2.07 |
| Fetching 10 kB on each at once, s | 1.55, 1.28, 1.37 | **5.02, 4.83, 6.22** |
