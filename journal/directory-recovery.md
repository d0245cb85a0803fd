# Directory: restarts, liars and wrong clocks

## Problem

Faults that are routine for a network's founders each gave applications a false "forbidden by exit
policy", or cost a relay seven eighths of its weight. All had one of three causes: a node answered
from old state, trusted one peer, or stored something derived from the wall clock. The options were
compared by reasoning; only the chosen ones were built.

## Old state

**A restored authority served its old list.** Readiness gated signing but not serving. It now answers
`Starting` until it holds fresh lists of a majority. Gating on its own first signature is not enough:
two restored authorities would serve one new and one old list, whose intersection is incomplete.
Gating on freshness at every request would stop the last live authority from serving during an
outage of the others, so the condition is latched. A relay's cache waits for its first download too.

**All authorities restarted empty, and the first list had one new relay.** The old rule, "an epoch
brought no new relay", counted the partial epoch at the start, which can last a millisecond. The same
rule gave clients an incomplete list in a cold start. The quiet period is now 1.5 epochs, longer than
any relay's polling interval in a small network; in a large one the interval grows with the number of
relays, so some relay polls sooner, and one relay's cache restores all lists. `Starting` carries a
random identifier of the run, so that each relay publishes once per restart and not on every poll.

That rule made a sole public authority refuse new clients for 45 s after every restart, longer than a request waits.
It now first asks the relays of its saved list. If one holds a fresh list, clients can already get that list from
the relay, so the authority serves it at once. Only an empty disk or an outage of minutes still costs the quiet period.

**An absent relay's age was only in memory.** `directory-agreement.md` chose lists as an authority's
only state, but an absent relay is in no list.

| Option | Cost |
|---|---|
| Keep absent relays in the list for 3 days | At 2% churn an hour, 144% more slots for every client |
| A state file | Lost in a rolling replacement of disks |
| A state file, and a request to peers (chosen) | One message type. An age needs one more report than there can be liars |

The same table yields each relay's downtime, which guard eligibility needs.

**A changed record had no majority** while two live authorities of three disagreed.

| Option | Cost |
|---|---|
| Vote on the record without its key, and take any listed key | One authority could supply a key |
| Carry the relay's signature of its key | 416 kB in each first download, and no help for other fields |
| List the next key a week early | 208 kB, and no help for other fields |
| Also vote for the previous record until a majority has the new one (chosen) | Two more records in diffs per change |

The second vote ends after an hour, or a liar could hold a relay at its old record while the third
authority is down.

## One lying authority

A weight change dated before its slot's assignment was accepted but could not be encoded again, so
every response of an honest authority failed at its peers. A list is now accepted only if all its times
are ordered. Looking for other lists that can be received but not passed on found a second: with one
list of three missing, the "median" size was the liar's own. Missing lists now count as empty.

Catch-up tested every record in any list, and a wildcard relay confirms any address that forwards to it.
It now tests only its own last list and the majority's. Nothing is lost by that: a relay in neither had
no majority before the restart, and publishes by itself. It also removes a stall of half an hour from 100,000
invented relays, tested 512 at a time with a 10 s timeout.

Only verified addresses count toward the limit per address or match `allowed_relays`. Counting every
address of a record would let a relay use up a victim's IPv6 limit at authorities without IPv6.

## Wrong clocks

| State | Damage before | Now |
|---|---|---|
| Held lists | Deleted while the clock was an hour behind | Kept, but they bar no other list |
| An authority's last list | 50 minutes ahead for one epoch stopped it for 50 minutes | Changes are dated one second after the last list |
| Ages | Stored as a date when the relay arrived | Derived at signing from the monotonic time since then |
| A relay's handshake key | Followed the local date | Follows the majority's time, once downloaded |
| The clock warning | Any cache's clock could cause it | A cache can only clear it, unless the signed time agrees |

Purely monotonic ages would be simpler, but would omit every period in which the authority is down.

## Address changes

A wildcard relay looks up its route to the authorities every 2 s, which sends nothing. Only one whose
listed address is not local asks an authority. Publishing at once was not enough for the target of a minute:
30 s to the signature, then up to 37 s for a guard and 37 s for its client. In a network of up to 150 relays,
downloads now happen in fixed phases of the epoch, which bounds the sum at 53 s with no more requests.

## Measured

`measure-cold-start.sh 3 6500 500`, each run on its own machine with 8 cores, which the start saturates:

| | Before, 2 runs | After, 4 runs |
|---|---|---|
| Smallest first view of a client, of 6,501 relays | 456 and 5,694 | 6,501 in each |
| The last client is ready after | 82 and 84 s | 52 to 91 s |
| An authority's CPU until then | 53 and 58 s | 26 to 43 s |
| An authority at rest | 18 to 20% of a core | 17 to 20%, in two runs |

In three of the four runs, an authority used 53 to 90% of a core for 40 s after the start. Relays then
held two lists of three, and the bytes served fit each of them fetching the third once.

Three authorities, three or four relays and a client as processes in one network namespace, one run each:

| Case | Testing periods | Public periods |
|---|---|---|
| Cold start until the client is ready | 4.1 s | 54 s |
| The only middle changes its address, until a request succeeds | 3.1 s | 31 s |
| The same behind NAT | 4.1 s | 24 s |
| All authorities restart empty beside a new relay: failed requests | 0 of 18 | 0 of 33 |

Under `libfaketime`, the authorities, the relays, the client or all of them were set a year ahead, a
year behind or 50 minutes ahead for 3 s. In all 12 cases, with testing periods, a request succeeded within 0.6 s of
the correction, and a changed descriptor then reached the client within 1.6 s.
