# A complete upload was reported as failed after an outage

**Found by** an independent model's test of the recorded bugs (J48). A client lost its downlink just before the final acknowledgement. The server had the whole upload, but `finchway connect` exited with 1
after an outage of 130 s, or once another client had completed 52,000 streams.

**Cause.** A far end answers a late resume with `completed` only while it has the token: 120 s, in one table of 50,000. An open stream waits 15 minutes.

| Option | Verdict |
|---|---|
| Keep every token for 15 minutes | Rejected on paper: 900,000 tokens at 1,000 streams a second, and they still displace each other |
| The far end probes after each completion, and keeps the token until the receipt | Rejected on paper. It costs two cells per stream, and a client of 0.4.0 limits unrequested probes |
| **Keep those that completed just before their circuit ended** | Chosen. A circuit delivers in order, so one that lives on has delivered the acknowledgement |

**Fix.** A far end's circuit lists its completions of the last 20 s, at most 256, which is as many streams as a client can have on it. When the circuit ends, they go to a table that keeps them for the resume timeout.
A stream whose client has acknowledged an end that followed the acknowledgement needs no entry. The last completion of each circuit has a table of its own, so busy circuits displace none of those. An upgrade carries both tables, in a field that older state lacks.

**Result.** `finchway connect` exits with 0 after both triggers, in one run each.

**Test.** `client_learns_of_a_complete_upload_after_an_outage_that_took_its_final_acknowledgement` fails without the fix.

**Cost and limits.** Up to 8 KiB per circuit for 20 s, and 100,000 tokens. A far end is not told why a circuit ends, so ordinary closes within 20 s of a completion count too, and 50,000 such circuits still displace a token.

**Upgrades.** A completion just before an upgrade of the far end had only 120 s, because its circuit ended without passing its list on. Saving the registry now takes the lists of all circuits, in the same field.
`client_learns_of_a_complete_upload_whose_final_acknowledgement_an_upgrade_took` failed without that.
