# After an upgrade from 0.4.0 on a read-only disk, commands reported a dead relay

**Found by** an independent model's test of the operator's tools.

**Symptom.** `upgrade` succeeded and the streams survived, but `status` and `upgrade` then found no daemon.

**Cause.** Version 1 of the handover passes on no status listener, and the new program could not replace the socket's file.

**Fix.** The new program's check refuses version 1 if the data directory is not writable.

**Test.** `check_of_version_1_rejects_a_read_only_data_directory`.

Cost: such a relay stays on 0.4.0 until its disk is writable.
