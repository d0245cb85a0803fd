# A relay without quota kept downloading lists

**Found by** an independent model's test of the operator's tools. The count grew by 19 MB a day in a small network.

**Cause.** Exhaustion withdrew the descriptor and closed the links, but left the downloads running.

**Fix.** They pause until the quota has room. A withdrawn relay does not call itself listed, since its saved lists may still have it.

**Test.** `relay_without_quota_downloads_no_lists_until_it_has_room_again` fails without the fix. The script now counts no byte in 120 s.

**Cost.** Such a relay also raises the alert for stale lists, and learns of a successor as late as a stopped one would.
