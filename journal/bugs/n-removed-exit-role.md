# Streams could not resume at a relay that had given up the exit role

Found by a model's test of the operator's tools.

**How it showed.** After a reload without the role, streams kept working until a guard restarted. They then hung for 55 s and were reset.

**Cause and fix.** The exception for resumes covered a draining exit, but not the role check. It now covers both, while the relay has streams. New streams are still rejected.

**Test.** `life_cycle::a_stream_resumes_at_a_relay_that_has_given_up_the_exit_role` fails without the fix. The script's stream survives three restarts. There is no cost.
