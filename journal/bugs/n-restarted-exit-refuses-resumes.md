# Streams hung for 55 s after their exit had restarted without its role

**Found by** an independent model's test of the fixes for former exits. An exit stopped and restarted as a middle while its client was paused. The streams were reset after 55 s, with "every usable exit refuses new circuits: role", in 5 of 5 runs.

**Cause.** A relay without the role, or a draining one, admitted a resume only while it had streams. So it could never say that a stream was gone, and a client believes no refusal, which a middle could forge.
The same held after a restart at 99% of the quota, and for a former exit that had released its last stream.

**Fix.** Every relay admits a listed relay's resume at the position of an exit, except for the existing limits after its quota is exhausted.
It rejects new streams on such a circuit. Without streams it also refuses to extend it, unless it could have admitted that work anyway. That refusal names the relay and not the endpoint, so the client selects another exit.

**Rejected on paper.** Admitting them only for a minute after a start or the last stream: a client can be absent for longer.

**Tests.** `an_exit_that_restarts_without_its_role_reports_that_a_stream_is_gone` and `an_exit_that_restarts_with_a_nearly_used_quota_reports_that_a_stream_is_gone` both failed before. The released last stream has no test of its own; the rule no longer depends on it.
The script's reset came after 55.0 s before, and after at most 0.2 s in three variants now.

**Cost.** A client can make a relay that is no exit answer a handshake at that position. The circuit counts against the reserve for moves, carries nothing, and closes after 60 s.
