# K48: an address from an earlier run led to another host

**Found by** an independent model's test of the connectors.

**Symptom.** One run looked up a name. A second looked up another name, connected to the saved address, and sent its data to that other host (3 of 3).

**Cause.** Every run assigned its placeholder addresses in the same order.

**Fix.** Each address is drawn at random. A saved one then gets the existing error, "it may be from an earlier run".

**Test.** `addresses_of_one_run_are_unassigned_in_another`. The old order matches 100 of 100.

## Random draws still collide

A run that had looked up *n* names matched a saved address with a probability of *n* in 131,070.

| Option | Verdict |
|---|---|
| A counter that all runs share | Not built. Programs tell their addresses to servers, as in FTP or WebRTC, and a counter would link the runs |
| That counter under a secret permutation | Not built. After a power loss or a restored backup, it would repeat exactly the latest addresses |
| A larger range such as 240.0.0.0/4 | Not built. It breaks the documented one, and is finite too |
| A record in the client | Not built. Each lookup would wait for the client, and fail to be recorded while that is stopped |
| **Random draws that skip what a file of the user marks as recent** | Chosen. A lost or unwritable file only brings back the independent draws |

The file has one word for each address: the count of assignments at its last use. An address is free again after 120,000 assignments. A run locks only the word that it is about to claim, and never waits, since another run may be stopped with its lock.

**What no design can exclude.** The range is finite and a program may keep an address for any time, so either lookups fail for good after 131,070 names, or an address is reused. That rest is an inherent limit.

**Tests.** `no_address_of_a_long_run_is_assigned_in_another` was the expected failure. `address_returns_only_after_the_retained_assignments` runs past the end of the range, and `runs_of_one_user_share_no_placeholder_address` uses the command.

Cost: five system calls for each new name, a sparse file of up to 512 kB, and a count of the user's names on the disk. A stalled home directory delays a new name's answer.
