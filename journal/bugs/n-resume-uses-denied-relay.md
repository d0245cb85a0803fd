# Streams resumed onto a denied relay

Found by an independent model's test of [the fix](n-resume-without-usable-view.md) that caused it.

**How it showed.** One of two middles was denied, and the other stopped later. 10 of 10 streams moved onto the denied one.

**Cause.** The client kept the largest view of the past hour for resumes, and a denial makes a view smaller.

**Fix.** It keeps the last usable view. Of that, a relay loses a role once a later view lists it without that role, or omits it and has another relay for the role.

**Test.** `resume_avoids_a_relay_that_was_denied_while_another_had_its_role`. The script finds 0 of 10, after SIGKILL and after SIGTERM. The earlier bug's script still shows no reset or gap.

**Cost.** If a position's working relays are unlisted one by one, only the last ones can carry a resume.

## The last relays of a position

Relays that were denied together as the last of their position, or while fewer than three were listed, still carried resumes. A list omitted them exactly as it omits unreachable ones, and refusing those loses streams.
Allowing only relays that the stream has used would lose it when these stop.

**Fix.** A list now names the excluded relays that it had in the past 24 h, and a resume avoids those that a majority names. Such a denial is an entry with a new flag and without addresses, so the format is unchanged, and 0.2.0 drops it from its view.
The authority remembers unlisted relays too, or a relay could escape by withdrawing just before its denial.

**Tests.** `resume_avoids_relays_that_were_denied_as_the_last_of_their_role`, whose view now has the denials, and the directory's `view_distinguishes_a_majoritys_denial_from_an_outage` and `denial_outlasts_a_restart_of_its_authority`.
On separate processes, three middles were denied and the two in use killed. The stream moved to the third in 2 of 2 runs before, and in 0 of 2 after.

**Cost and limits.** About 100 bytes for each denial, of which a list has the oldest 1,024. Such a stream is reset after 55 s. An authority that restarts forgets the relays that it had unlisted and not yet denied.
Existing circuits through a denied relay still last while there is no other route.
