# Streams resumed onto a denied relay

Found by an independent model's test of [the fix](n-resume-without-usable-view.md) that caused it.

**How it showed.** One of two middles was denied, and the other stopped later. 10 of 10 streams moved onto the denied one.

**Cause.** The client kept the largest view of the past hour for resumes, and a denial makes a view smaller.

**Fix.** It keeps the last usable view. Of that, a relay loses a role once a later view lists it without that role, or omits it and has another relay for the role.

**Test.** `resume_avoids_a_relay_that_was_denied_while_another_had_its_role`. The script finds 0 of 10, after SIGKILL and after SIGTERM. The earlier bug's script still shows no reset or gap.

**Cost.** If a position's working relays are unlisted one by one, only the last ones can carry a resume.

**Open.** Relays that are denied together as the last of their position, or while fewer than three are listed, still carry resumes. A list omits them exactly as it omits unreachable ones, and refusing those loses streams.
Allowing only relays that the stream has used would lose it when these stop. A fix needs denials in the lists. `resume_avoids_relays_that_were_denied_as_the_last_of_their_role` is the expected failure.
