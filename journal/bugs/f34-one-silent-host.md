# F34: one silent host was reported as a blocked port

Found by an independent model's test of the clients and connectors.

**How it showed.** After 50 connections to port 443 and one timeout, the log and `status` advised `reject *:443`.

**Cause.** A refusal needed three hosts, but a timeout counted at once.

**Fix.** Every report needs three hosts in a row, each with an address *and* a name of its own, so that one dead name with three addresses is one host.

**Tests.** `one_host_with_many_failures_addresses_or_names_blocks_no_port` and `exits::one_silent_host_is_no_blocked_port_and_is_reached_if_it_answers_late` fail without the fix.
Two older tests asserted a report after one host; they now use three. The script finds 0 lines, against 2.

**Cost.** A blocked port that clients use for fewer than three hosts is not reported; they still avoid that exit. Three dead hosts in a row on a quiet exit still look like a firewall.
