# Resumes exceeded `max_circuits` at a relay that is no exit

**Found by** an independent model's test of [the fix for restarted exits](n-restarted-exit-refuses-resumes.md), which introduced it.
A modified client named a guard as the exit of its resumes. With `max_circuits = 40`, that guard held 152 circuits in three of three runs. They carried no traffic.

**Cause.** A full far end admits 128 spare resume attempts, and that fix let every relay answer at the position of an exit.

**Fix.** Only a relay with the exit role or with streams admits attempts beyond its capacity.

**Test.** `resumes_stay_within_max_circuits_at_a_relay_that_can_hold_no_stream` admitted 10 instead of 5 before. The independent script now stops at 40.

**Cost.** An exit that restarts without its role, and is full at once, refuses resumes. Its lost streams are then reset only when it has room, or after 55 s.
