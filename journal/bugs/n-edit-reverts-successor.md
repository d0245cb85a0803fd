# Editing one authority's address undid a successor's moves of the others

Found by an independent model's test of the preceding fixes. It was a regression of [the fix that lets an edit override a successor](n-successors.md).

**How it showed.** A successor had moved two of three authorities. An operator added an address for the third to a relay's original file. The relay dialed the two dead addresses and was not listed again.

**Cause.** Any change made the whole configured set newer than the saved successor, under that successor's serial, so no peer sent it again.

**Fix.** `network-origin.json` also names the authorities whose addresses the operator has changed. A node applies its successors, and then those addresses, unless a successor is newer than the edit.

**Test.** `edited_address_keeps_a_successors_moves_of_the_other_authorities` fails without the fix.

**After.** The reproduction script and its control pass.

**Cost.** None. The file's format was not released.

## A reload of the signed file kept a mistyped address

The same test found that `reload` accepted the signed file of the serial in effect, and changed nothing, since only a higher serial was adopted. A reload now derives the addresses as a start does.
`reload_of_the_signed_file_ends_an_edit` fails without that.
