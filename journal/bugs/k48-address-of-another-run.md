# K48: an address from an earlier run led to another host

**Found by** an independent model's test of the connectors.

**Symptom.** One run looked up a name. A second looked up another name, connected to the saved address, and sent its data to that other host (3 of 3).

**Cause.** Every run assigned its placeholder addresses in the same order.

**Fix.** Each address is drawn at random. A saved one then gets the existing error, "it may be from an earlier run".

**What remains.** A run that has looked up *n* names still matches a saved address with a probability of *n* in 131,070. No rule within a run can exclude that, since every run may use the whole range.
A counter that all runs share would postpone it, but programs tell their addresses to servers, as in FTP or WebRTC, and a counter would link the runs.
A larger range such as 240.0.0.0/4 would break the documented one.
A file of the addresses that earlier runs have used would avoid both. But it is full after 131,070 names, and would then have to forget, so it too only postpones a match. It would also leave a count of the user's names on the disk, and put a write before each answer. It was not built.
`no_address_of_a_long_run_is_assigned_in_another` shows the rest, and is expected to fail.

**Test.** `addresses_of_one_run_are_unassigned_in_another`. The old order matches 100 of 100.

**Cost.** A hash table instead of a vector.
