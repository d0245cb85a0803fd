# A half-closed slow server made its client report a protocol violation

**Found by** the `data_path` fuzz target, after 27,000 inputs. It was a regression of [prompt acknowledgements](n-late-acknowledgement-resets.md). We did not reproduce it on real processes, whose sockets take larger pieces.

**How it showed.** The client closed an honest exit's circuit for 190 cells without data, where it permitted 189.

**Cause.** Once a server had sent its end of file, the exit acknowledged every write to its socket, here one byte each. We first suspected that streams now share cells; a trace of the messages showed offsets that rose by one.

**Fix.** A far end acknowledges promptly only when it has delivered all that it has received, so at most once for each of the client's cells. An earlier acknowledgement could not complete the transfer anyway, so there is no cost.

**Test.** `half_closed_server_that_reads_in_small_steps_causes_no_violation` replays the input, which fails without the fix.

**The first suspicion was right too.** The next fuzzing run found eight half-closed streams whose uploads [shared each cell](n-shared-uploads.md), so that one cell drew eight acknowledgements. The client now permits its five answers
for each stream's data in a cell. That gives a hostile exit more free cells on such circuits. Test: `separate_acknowledgements_of_a_shared_cell_cause_no_violation`, whose input fails without the fix.
