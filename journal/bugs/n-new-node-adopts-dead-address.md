# A new node replaced an authority's working address with an older successor's

**Found by** an independent model's test of the operator's tools.

**How it showed.** An authority had moved by a successor, and later by an edit. A relay that joined with the output of `network show` received that successor, kept only its dead address, and was not listed again after an outage (3 of 3 runs).

**Cause.** `network show` printed an edited network without its serial. And a node recognized an [edit](n-edited-signed-file.md) only by comparing with its previous settings, which a new node lacks.

**Fix.** `network show` keeps the serial and signatures, so its output loads as an edited signed file. For inline `authorities` and older files, a new node keeps its configured addresses behind those of a successor that precedes its first complete download.
Treating them as edits instead would put the dead addresses of every outdated file first.

**Tests.** `new_node_keeps_its_address_beside_that_of_a_successor_before_its_first_download` and a new assertion in `edited_address_loads_from_a_signed_file_but_not_from_a_draft` fail without the fixes.
The reproduction passes with one authority and with three (one run each).

**Cost.** A node that joins with an outdated unsigned file keeps its dead addresses as a fallback until the next successor.

**A side effect.** Another model's test found that `network show` of such a node printed those addresses too, so `reload` rejected its output (2 of 2). `network show` and `network sign` now omit them, which the first test asserts, and the script's reloads succeed.
