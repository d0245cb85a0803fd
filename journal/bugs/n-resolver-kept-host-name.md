# An exit kept its latest user's host name, and queried it again

**Found by** a review of the resolver's code.

**How it showed.** One user resolved a name at a name server that knows no other. Three failed lookups by others in the next 24 s made the exit send that name again:
3 times if the server denied the others, and 6 times if it refused them (one run each). The name had no expiry, so it could reach a name server that the operator configured days later.

**Cause.** Two mechanisms used a name that was known to exist, to tell a broken server from a broken domain: the [health check](n-resolver-health-check.md), and the check for a server that denies everything.
The cache was a third holder: it kept expired names, and those of failed lookups, until 16,384 others displaced them.

**Fix.** No query now has a name other than the current lookup's, the root, or `a.root-servers.net`. The same runs send the name 0 times, and 12 queries in all instead of 12 and 54. A task removes expired cache entries every minute.
The report of blocked ports still holds up to three failed hosts per port in memory, and sends them nowhere.

## Counts instead of a diagnosis

The health check's journal shows that an allowlist and a broken cache give the same responses, so no rule could be right for both. Its verdict set a warning, a metric and a timeout.

**The warning** now states how many recent lookups were answered, refused and unanswered, and appears while none was answered. The three expected failures of the diagnosis are gone with it.

| What counts as recent | Verdict |
|---|---|
| Since the latest answer | Not built. On a busy exit, every broken domain would raise the warning for a moment |
| A time window alone | Not built. A short one hides the failures of an exit that clients already avoid, and a long one delays the warning at a busy exit |
| **The latest 30, within 5 minutes** | Chosen. One failure expires before the packaged alert's 10 minutes |

**The 1 s timeout** applies after a lookup has failed with no response from any server for 10 s. Three lookups at a silent server fail after 10, 1 and 1 s, as before.
A timeout that cancels the query would be permanent at a server that needs 2 s, since its responses would never be seen. So one query at a time continues after its lookup has failed, and its response ends the state.
We rejected a timer for that, which would make lookups at a dead server wait 10 s again, and a query for the root, which is another health check.

**A server that denies everything** must now deny the root and `a.root-servers.net` in the same way.

**Tests.** `no_failure_repeats_the_query_of_an_earlier_lookup`, `lookups_are_counted_by_their_result`, `silence_shortens_lookups_until_a_slow_server_responds` and `expired_failed_and_cancelled_lookups_leave_no_name`.

**Cost.** On a quiet exit, one client's broken domain raises the warning for 5 minutes. On an exit with few lookups, a real outage raises it up to 5 minutes late; clients avoid the exit at once either way.
A server with a fixed list of names that lacks both test names counts as failing when it denies a name, so the lookup goes to the next server or exit.
