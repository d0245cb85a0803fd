# Lookups and plain HTTP slowed down after 7,000 requests

A suspicion from an independent model's test of the clients and connectors.

**How it showed.** Sequential RESOLVE requests fell from 650 to 95 a second after 6,000-8,000, and recovered a minute later. Plain HTTP requests whose
server closes first fell from 470 to 130.

**Cause.** Each internal socket pair had a listener of its own. If the accepted end closes first, its TIME_WAIT keeps that port for a minute. With
`SO_REUSEADDR`, Linux first tries the odd ports of the range's lower half, which are 7,058, and then scans them all on every `bind`. This is from
our knowledge of the kernel and the matching count; we did not profile it.

**Fix.** Pairs share a listener for one second. Choosing which end closes first would cover only lookups, and a permanent listener would be one more open port.

**Test.** `socket_pair::tests::pairs_use_one_listening_port_per_lifetime`.

**After.** 736-880 lookups and 527-787 requests a second, in each 2,000 of 18,000.
