# A stream to an endpoint could not resume through a full exit

Found by a model's test of the core.

**How it showed.** With the exits at `max_circuits`, a stream got no byte in the 30 s after an outage of 8 s, while its client built eight circuits a second.

**Cause.** A full exit admitted a resume only for its own streams, and closed the circuit on an `Extend`. For such streams it forwards like a middle, but had no middle's reserve.

**Fix.** An `Extend` turns the attempt into an ordinary circuit that cannot open streams, if the exit is within 150% of its capacity. It gives the attempt's lease back, so that these circuits, which
the exit cannot verify, never use up the attempts of its own streams.

**Test.** `endpoint::a_stream_resumes_through_a_full_exit_within_its_reserve` fails without the fix. The script's longest gap is now 0.1 s.

**Cost.** An exit can exceed `max_circuits` by half, and [any client](f28-resume-reserve.md) can use that.
