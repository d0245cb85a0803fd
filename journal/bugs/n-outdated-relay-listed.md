# Authorities listed relays of 0.2.0, which carry no circuit

Found by an independent model's test of the operator's tools.

**How it showed.** Those relays reported `ready`, and a new client stored both as primary guards (6 of 6 runs).

**Cause.** The link protocol went to version 3 without a new capability.

**Fix.** Version 3 is capability 2. An authority refuses a relay that has only capability 1, and the relay's status shows the reason. Nodes omit such records too.
Changing only the number would have emptied every saved list at the upgrade, and sent all clients to the authorities. So lists in which every relay is of 0.2.0 still count.
A new client in a network without any upgraded relay or authority therefore still draws its guards from them.

**Tests.** `compatibility::authority_tells_a_relay_of_release_0_2_0_to_upgrade`, `records_of_release_0_2_0_serve_only_in_lists_from_before_the_upgrade`.
