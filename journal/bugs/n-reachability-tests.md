# Four ways in which an authority signed a wrong list

The first three were leads from an independent model's reading of the directory, the last from its test of the operator's tools. Each was reproduced with real authorities and relays
in one process, by a test of `reachability` that fails without the fix.

| Bug | Cause | Fix |
|---|---|---|
| An authority whose IPv6 packets were dropped unlisted every dual-stack relay | Only a missing route excused an address | An IP version is down once two relays that answer over the other were silent over it, and no remote relay has answered since. Such an address is listed as untested |
| A restarted authority dropped a relay after one failed test | Its table started empty | Relays of its last valid list start with that one failure. A closed port is believed at once if the list is stale, as after a restore |
| A test in progress listed a relay that had withdrawn | The result was recorded regardless | The table remembers a withdrawal for a minute |
| An authority that restarted while it denied every relay never signed, so they stayed in use | It waited for a first relay | It proceeds if it excludes all that were listed |

The last test also covers an IPv4-mapped network in `denied_relays`, which was not converted to its IPv4 form.

**Cost.** With a single dual-stack relay, the authority cannot tell whose IPv6 is broken, and still refuses the relay. While no other relay answers over IPv6, two relays can get an IPv6 address listed that is not theirs, as they
always could with an authority that has no route.
