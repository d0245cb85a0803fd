# F26: clients listed 12 relays on one address

Found by an independent model's test of the directory.

**Cause.** Each authority admits eight in the order of arrival. Three authorities can so give two votes each to twelve.

**Fix.** The view applies the limits per host and per subnet again, to the oldest relays first and then by identity, so all nodes agree.

An authority counts only addresses that it has tested, since a relay could otherwise claim another's IPv6 network and use up its limit. The view did not know
which those are. Entries now have a flag per IP version for an untested address, and the view counts an address that a majority has tested. Older nodes ignore the flags.

**Test.** `network_limits::view_has_the_oldest_relays_of_a_host_or_subnet_up_to_the_limit` fails without the fix.

**After.** 8 of 12, in the reproduction script and its control.

**Cost.** A relay that only the view excludes sees that it is not listed, but no authority's objection.
