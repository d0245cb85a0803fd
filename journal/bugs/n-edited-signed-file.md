# An edited address in a signed network file stopped the start

Found by an independent model's test of the operator's tools.

**How it showed.** The node asked for more signatures, although the manual allows the edit (5 of 5 runs).

**Cause.** The signatures cover the addresses.

**Fix.** A file that a majority has signed, but for which no signature is valid, loads as an unsigned one, with a warning. Whoever can edit the file could also
remove the signatures. A reload still refuses it, it is never passed on, and a draft with too few signatures is still an error.
As with any unsigned file, a successor of the same identities that the node has not saved yet counts as the next one, and ends the edit.

**Test.** `edited_address_loads_from_a_signed_file_but_not_from_a_draft`.

**Open.** `edited_address_overrides_an_earlier_successor_that_arrives_later` is the expected failure for the unsaved successor. A successor has no date, so the node cannot order it and the edit.
Always keeping the edit would strand the node at the authority's next move. A fix needs a signed date in the network file.
