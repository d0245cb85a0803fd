# An edited address in a signed network file stopped the start

Found by an independent model's test of the operator's tools.

**How it showed.** The node asked for more signatures, although the manual allows the edit (5 of 5 runs).

**Cause.** The signatures cover the addresses.

**Fix.** A file that a majority has signed, but for which no signature is valid, loads as an unsigned one, with a warning. Whoever can edit the file could also
remove the signatures. A reload still refuses it, it is never passed on, and a draft with too few signatures is still an error.

**Test.** `edited_address_loads_from_a_signed_file_but_not_from_a_draft`.

## An older successor replaced the edit

A successor has no date, so one that the node downloaded after the edit counted as newer. Always keeping the edit alone would strand the node at the authority's next move.
We had thought a signed date necessary, but files of 0.2.0 have none, and it would depend on two clocks.

**Fix.** The node need not choose. A successor that arrives between the edit and the node's first complete download of fresh lists may be older or newer, so the node keeps both addresses, the edited one first.
TLS verifies the identity at either. Later successors are known to be newer, and end the edit. An edited signed file also states its serial, so successors up to that one are known to be older, even on a new node.

**Tests.** `edited_address_overrides_an_earlier_successor_that_arrives_later` was the expected failure. `successor_that_follows_a_download_ends_an_edit` fails if downloads are not recorded.
`edited_address_overrides_earlier_successors_but_not_later_ones` now records a download before its later successor. Without that step its node received the same as in the first test, and had to do the opposite.

**Cost.** A connection can take 1 s longer while the first address is silent.

## A reload reported "serial 0"

A suspicion from an independent model's reading. An edited signed file loads as unsigned, so a reload called it an earlier file and advised signing it. It now says that the edit requires a restart.
`edited_signed_file_overrides_its_own_successor_and_requires_a_restart` fails without that.
