# A running service was reported as not published after its stores had restarted

**Found by** an independent test, which restarted 12 relays in turn: 630 of 3,966 requests to a running service failed with "not published".

**Cause.** Stores kept descriptors only in memory, also across `finchway upgrade`. A service took a confirmed upload for final until its next one, 60 to 90 minutes later.
We had listed that in the threat model as a limit for the rare case that all eight stores restart. But a release restarts every relay, and five of eight suffice for the wrong answer.

| Option | Verdict |
|---|---|
| Upload again when a store's record changes, as Tor does | Not built. Our first guess was that a restart changes the onion key, but that is derived from the identity. A start time in the record would tell everybody when each relay restarts, and reach a service only with its next list, up to 15 minutes later |
| Upload every few minutes | Not built. Each upload is a new circuit to each store, which multiplies a service's exposure and the stores' load |
| A young store answers "unknown" instead of "none" | Not built. The error would be right, but the service still unreachable |
| **Save the descriptors** | Chosen |

The file is rewritten whole: at once after an upload, then at no more than 10 kB/s on average, and at every stop and upgrade. By arithmetic, a store with 1,400 descriptors writes every 5 minutes.
A crash loses the uploads since then, at that store alone. An append-only log would lose less, but needs compaction and a second way of writing files.
Signatures are verified when the file is read, at 72 µs each. That happens at the first request and on another thread, so a full store adds nothing to the gap of an upgrade.

**Result.** The independent test restarted ten relays in turn: 24 of 723 requests were "not published" before, and 0 of 733 after, with SIGKILL and SIGTERM.
If every store also loses its disk, 13 of 224 still were, which has [its own entry](n-stores-lose-their-disks.md).

**Tests.** `service_is_found_after_all_of_its_stores_have_restarted` kills every store in turn. `a_restart_keeps_valid_descriptors_and_their_expiry` covers expired, damaged and truncated entries.
Both wait for or read the new file, so neither could run before the fix.
