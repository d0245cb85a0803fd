# Slow first answers loosened the check of P3

**Found by** the author of smaller initial windows at an exit, who reported their cost.

**How it showed.** The idle p99 of `symmetric-50` and `surge` rose from 75 to 115 ms, since some first answers now take a second round trip to the server. The added p99 is the loaded minus the idle p99, so it fell by 40 ms, to below zero.

**Fix.** The idle p99 omits each flow's first exchange, unless that would raise it. No check becomes looser. The two scenarios now show 6 to 7 and 16 to 23 ms, in two virtual runs each.
The report of a generated network had its own subtraction, which also gave minus infinity, and so a pass, if 1% of the idle exchanges failed. Both reports now share one function. No generated network was measured again.

**Tests.** `slow_first_answer_does_not_hide_a_queue`, and `slow_or_failed_idle_exchange_does_not_hide_a_queue`, which failed before.
