# A surge cut the replies to later requests

**Found by** an independent model's test of [the fix for first requests](n-surge-splits-request.md). Of 90 replies of 14 kB from servers that closed with unread input, among 270 downloads, 88 were cut.

**Cause.** An exit with the privilege withdrew a used connection's window, so that every answer began within a second.

**Fix.** [No window is withdrawn](../surges-without-withdrawal.md). The same test then cut none.

**Test.** `later_requests_among_downloads_each_admit_a_first_flight` failed before.

Cost: the last first byte of that test comes after 4.2 s instead of 0.6, and `used-wake` breaks P4.
