# `StopSending` waited behind a full bulk window

**Found by** an independent model's review, by reading.

**Cause.** A stream with data and an unsent `StopSending` counted as having only data, so it waited for the next receipt. The engine's invariant excused every message of a blocked circuit.

**Fix.** That message opens the window, as acknowledgements do. It costs small cells until that stream's turn.

**Test.** `stop_sending_passes_a_full_bulk_window` failed the stricter invariant before.
