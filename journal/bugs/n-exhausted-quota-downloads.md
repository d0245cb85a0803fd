# A relay without quota kept downloading lists

**Found by** an independent model's test of the operator's tools. The count grew by 19 MB a day in a small network.

**Cause.** Exhaustion withdrew the descriptor and closed the links, but left the downloads running.

**Fix.** They come a sixteenth as often until the quota has room. We first stopped them altogether, and another model's test showed that such a relay missed a successor
and was never listed again (2 of 2). A withdrawn relay does not call itself listed, since its saved lists may still have it.

**Test.** `relay_without_quota_downloads_lists_only_rarely` fails without either fix.

**Cost.** Such a relay also raises the alert for stale lists. By calculation it still exceeds its quota by 1.2 MB a day in that network.
