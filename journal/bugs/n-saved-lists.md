# Nodes kept expired lists on disk for 10 minutes after a download

Found by an independent model's test of the operator's tools.

**How it showed.** A node that started after 30 h, failed its first download and restarted soon after a later one, with the authority down, had no relays.

**Cause.** Lists with unchanged content were saved 10 minutes after the last write, and the first write was that of the expired lists. Nothing was saved at the exit.

**Fix.** They are saved when a signature is 10 minutes newer than the saved one, and at the exit.

**Test.** `saved_lists::newer_signatures_replace_expired_ones_at_once_and_any_others_at_the_exit` fails without the save at the exit. In the reproduction script all five nodes now have 4 relays.
