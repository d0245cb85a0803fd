# A client rejected honest acknowledgements after a slow upload had moved

Found by a model's test of the core.

**How it showed.** About 6 s after a move, the client closed each new circuit for a protocol violation: four in 16 s.

**Cause.** A far end may send only a few cells without data per cell that the client has sent *on that circuit*. After a move it still acknowledges megabytes from the old one.

**Fix.** An open adds the allowance that its unacknowledged bytes had earned there, five cells per 2 KiB.

**Test.** `moved_upload_is_acknowledged_in_small_steps_without_a_violation` fails without the fix. The script now counts no teardown.

**Cost.** An exit that forces a move gets that allowance again, and could [mark](f28-tiny-data-cells.md) the new circuit with it.
