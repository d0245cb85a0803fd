# An excluded middle or exit kept carrying open streams

Found by an independent model's test of the operator's tools.

**How it showed.** 40 s after a reload had excluded them, both relays still carried an endpoint session (5 of 5 runs).

**Cause.** A reload or a new view only retired the circuits, unless their hops were in one family.

**Fix.** A circuit is replaced if a hop before its far end is excluded, or if such a middle or exit is no longer allowed by a usable view or the settings.
A stream to a server keeps its exit, which holds its connection, and any stream keeps its circuit while there is no other route.

**Test.** `relay_changes::open_stream_leaves_an_excluded_or_unlisted_relay_unless_that_is_its_far_end`. The script finds 0 of 2 relays in use.

**Cost.** An unlisted middle no longer provides a standby.
