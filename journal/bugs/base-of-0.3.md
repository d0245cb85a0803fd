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
