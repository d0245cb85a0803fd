# F23: a client connected to relays that its settings exclude, and an audit of all its connections

**Found by** an independent model's test of the directory: after its stored guards were added to `excluded_relays`, a restarted client downloaded the directory
from one of them (1 of 8 connections; now 0 of 8).

**Cause.** The first download starts before there is a view, and only a view applied the settings to the guard sample. `list_caches` now skips excluded relays itself.

## Every place where a client connects

| Place | To whom | Result of the audit |
|---|---|---|
| Directory download | The guards in use | F23, fixed |
| The same without guards | The caches that an authority names, or four guards by weight | These ignored `excluded_relays`. The subscriber now has the list, also after a reload |
| The same, as a fallback | Two authorities | F22, which has its own entry and tests for an authority that is down and a wrong clock |
| Link | The guard of a planned route | An attempt continued after a reload had excluded its guard. It is now cancelled |
| Link | A reserve, for an exit that conflicts with the working guards | Happened with no guard down, and despite configured `guards`. See below |
| Test of the local network | Authorities, and after 15 s the next reserve, while no guard works | A stored list that lacked the configured guard counted as an outage, so a restart contacted an authority and a reserve. It now waits for the first download |

With a wrong clock the view is empty or unchanged, and the last three make no connection that they would not otherwise make (from reading). Names are resolved only at exits.

## The third guard (K1)

One document said that no third guard is contacted while one works, and another that a reserve serves an exit which conflicts with both. The first now holds while all guards in use work,
and for new streams with configured `guards`. One case remains: a guard is down, and the stream's exit is the other guard, or in its family or subnet.
Without the reserve that stream is lost, which P2 forbids. Exits are drawn to avoid the guards, so this takes a network with almost no choice of exit.

Our first version made no exception for configured guards. An independent model then showed a stream that neither resumed nor was reset: without a route the client connected to no guard, counted as offline, and ran no timeout.
Resumes may now use the reserve, and the timeout runs while no route exists (`stream_whose_exit_conflicts_with_the_last_configured_guard_resumes_or_is_reset`, which failed before).

**Tests**, each of which failed before: `stored_guards_that_are_excluded_serve_as_no_cache_at_start`, `connection_attempt_ends_when_its_guard_is_excluded`,
`stored_list_that_lacks_the_configured_guard_leads_to_no_other_server`, `exit_that_conflicts_with_the_guards_leads_to_a_reserve_only_after_a_guard_has_failed`,
`client_without_guards_downloads_from_no_excluded_relay`.

**Cost.** With configured `guards`, a request fails if its only exit cannot share a circuit with any working one.
