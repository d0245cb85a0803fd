# The quota under a wrong clock

A clock that was a year ahead for 3 s zeroed the count and moved the reset a year on, because the period only ever advanced.

| Option | Flaw |
|---|---|
| Follow a jump only after an hour of monotonic time | A restart forgets it, and a host that wakes in a new month waits |
| Fold later periods into the present one | A boot in 1970 folds the real month away |
| One previous period | Two wrong dates in a row lose the real one |
| **Keep the last eight periods' counts** | See below |

When the period changes, the old count is stored and any stored count of the new period is restored. A step back also carries the present
count along, so it resets nothing. Bytes relayed under a clock in the past are not charged afterwards, and those under a clock in the future
count again when that month comes.

The saved count runs up to 0.1% of the quota ahead, so that a crash forgets nothing. Lowered from 1 TB to 1 GB, that
advance was the whole new quota. The file now states the advance, and a start keeps at most 0.1% of the present limit. Both new fields have
defaults, so the format stays at version 1.
