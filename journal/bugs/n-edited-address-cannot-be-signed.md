# An authority could not sign a move that it had followed by hand

**Found by** an independent model's test: "has the authorities that are already in effect" (3 of 3 runs).

**Cause.** The draft was compared with the signer's authorities, including its local edits.

**Fix.** It is also compared with those that other nodes are known to have: the last successor's, or the unedited ones.

**Test.** `address_that_the_signer_has_edited_can_be_signed_for_all_nodes` fails without the fix. The reproduction passes in 3 of 3 runs.

**Cost.** Before the first successor, a signer does not know the address that its edit replaced. It lists only the addition, and would sign a draft that changes nothing for the others.
A test of this fix saw that after a restart with two more authorities in the file; a different draft then needs `signed-successor.json` deleted. We keep it: the signer cannot tell that from an authority added by hand, which it must be able to sign.
