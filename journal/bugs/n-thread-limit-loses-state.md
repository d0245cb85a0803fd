# A daemon at its thread limit saved no state

**Found by** an independent model's test of the operator's tools.

**Symptom.** With `RLIMIT_NPROC` at its present threads, a client never wrote its vanguards or pinned relay names, not even at a clean stop, and blamed the disk.

**Cause.** Each write needed a new thread.

**Fix.** If none starts, the caller makes the attempt. A thread that is kept for that would serve every file, so one stalled write would delay the others in every daemon.

**Test.** `state_is_saved_although_no_thread_can_start`.

Cost: at the limit, a write blocks its caller for the disk's time, and a failed one is repeated only at the next write or flush of that file.
