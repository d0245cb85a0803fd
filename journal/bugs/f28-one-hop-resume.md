# F28: a stream could resume over one hop

From the threat model, which listed it as not protected.

**Cause.** The control plane checked the position of a *new* stream's circuit, but the data path resumes streams by itself. So a relay that is guard and exit served as a one-hop proxy.

**Fix.** The circuit's permit says whether it may carry streams, and any `Open` before an exit's position closes the circuit.

**Failed attempt.** A stream first had to resume at the position where it had opened. That broke five tests of the engine's simulation, whose standby has two hops.

**Test.** `misbehaviour::a_stream_cannot_resume_over_one_hop` fails without the fix. There is no cost. The operator of a listed relay can still act as its own middle.
