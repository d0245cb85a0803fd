# An exit read far past its quota, and its clients named a false cause

**Found by** an independent model's test. With 20 servers that sent without reading their uploads, an exit of 100 Mbit/s was 104 to 220 MB over its quota after 30 s (3 runs).
The client blamed "a restart, suspend or outage" for the resets.

**Cause.** The relay told the data path of its quota only by a resume timeout of zero. That gave the reason `ResumeTimeout`. And a failed stream that still owes its server data
discards the server's output, up to 16 MiB without progress, so that a server that is blocked in a write can go on to read.

**Fix.** The data path knows that the quota is used up. It then discards nothing, and gives the new reason `Quota`. We rejected closing every socket at once, since a server that merely pauses would lose accepted bytes.
Afterwards the excess was 1.9 and 1.5 MB, and 0.8 MB with servers that read (one run). The tester's control without uploads had 0.7 to 2.6 MB. That is up to 0.1 s of traffic on an overloaded host, not the documented 40 ms; we did not trace it.

**Cost.** A server that reads only after its write has finished no longer gets the rest of an upload. It gets a reset after 60 s without progress. Data that the exit holds is still delivered beyond the quota.

**Tests.** `exit_without_quota_reads_nothing_from_a_server_and_resets_it_within_a_minute` (8 MB before) and a new assertion in `exit_that_uses_up_its_quota_resets_both_applications` failed before.
`exit_without_quota_keeps_the_data_for_a_server_that_only_pauses` guards the data.
