# An endpoint rejected an upload's offset at every resume: a bug of the simulation

**Found by** the `data_path` fuzz target.

**How it showed.** Two of eight streams never finished. The endpoint had 15,889 bytes of one upload, and closed each of 4,173 new circuits for an offset of 24,223.

**Wrong guesses.** We suspected a hostile peer's message, then `Seek` and `Reopen`, and that this was [F43's unfinished stream](f43-large-network.md). It is none of them.

**Cause.** A trace of each change to the client's confirmed offset led to a `MoveRequest` that reported 24,224 received bytes. That was the count of another circuit.
A request names its circuit by a token, the XOR of the second halves of the last hop's two keys. The simulation used one key for both directions, so every token was zero.
Real keys come from the Noise handshake, so the daemon never had this bug. But the simulation had never run with more than one entry in a far end's table of standbys.

**Fix.** The simulated handshake carries the circuit's number, which selects its token. The daemon is unchanged.

**Test.** `resumed_upload_continues_at_an_offset_that_its_far_end_has` replays the input. It still fails if the longer handshake is sent and left out of the key, so the fix does not only shift the timing.
