# `network sign` dropped the fallback caches, and signed for unknown predecessors

**Found by** an independent model's test of the operator's tools. A signed file had lost its `fallback_caches`, so a new client with `reachable_ports` never became ready. And after an authority had been replaced in the live `network_file`, the command reported a majority for a successor that 0 of 6 members adopted.

**Cause.** The command wrote the file from settings that have no caches. It took the predecessors from the configuration, edited or not.

**Fix.** It keeps the draft's caches. It refuses to sign if unsigned configured identities differ from those that `network-origin.json` recorded at the last start.

**Test.** `signed_file_keeps_its_fallback_caches` and `authority_that_was_added_to_the_live_network_file_is_not_signed` fail without the fix.

**Cost.** None. An operator who edits the live file and also restarts has founded another network, which the command cannot tell from an intention.
