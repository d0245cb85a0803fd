# An authority compared its clock only at its start

Found by an independent model's test of the operator's tools.

**How it showed.** A later step of 2 h gave no warning, and a warning from the start outlasted the correction (5 of 5 runs).

**Cause.** The tasks that copy the peers' lists discarded the clock offsets.

**Fix.** They compare the latest offset of each answering peer after every download. A sole authority has no peer; its relays and clients warn.

**Test.** `clocks::running_authority_sets_and_clears_its_clock_warning`.
