# `top` used a core after its terminal closed, and left it raw after SIGTERM

**Found by** an independent model's test: 2.7 s of CPU in 3 s (3 of 3 runs).

**Cause.** A process of another session gets no SIGHUP, and crossterm 0.29 repeats a read that returns end of file without a limit. There was no signal handler.

**Fix.** A thread polls for the hang-up and ends the process as SIGHUP would. A check between calls would not do, since the call never returns. SIGINT and SIGTERM end the loop at its next sample.

**Test.** `top_exits_without_its_terminal_and_restores_it_after_sigterm` fails without the fix. The reproduction passes in 3 of 3 runs.
