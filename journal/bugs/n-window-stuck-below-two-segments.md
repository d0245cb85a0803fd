# A near server's window stayed at 1,920 bytes

**Found by** a packet trace of one exit of 5 Mbit/s on Linux 7.3. A download from 20 ms away sent one segment and 472 bytes in each round trip, although each turn had leased two segments.
`regional-exit` had missed its goodput in four of five runs on that kernel.

**Cause.** Since Linux 7.1, a window stays up to a segment below its buffer. On a slow line, a turn opened the whole segments that it had read, and one more, which gave the same window again.

**Fix.** The short segment counts as a whole one, unless turns wait for the budget most of the time.

**Test.** `ingress::tests::servers::a_window_that_ends_in_a_short_segment_grows_unless_turns_wait_for_the_budget`.

**Cost.** One or two downloads get a tenth more, and chat beside them waits about 1 ms longer at p90. [Window announcements](../window-announcements.md) has the figures.
