# K52: `finchway run` broke Ctrl-C, stops and job control

**Found by** an independent model's tests of the connectors and of everyday programs.

**Symptoms.** A script went on after Ctrl-C. The terminal hung after ssh's `~^Z`. `kill %%` arrived twice. Ctrl-C did nothing to `timeout`.

**Cause.** The shell takes `finchway run` for the program. It turned a fatal signal into an exit status, ignored stops, and guessed that only a terminal signals whole groups.

| Design | Verdict |
|---|---|
| Become the program by `execve`, and forward in a helper | Not built. It is exact, but nothing would wait for the last handovers, and a service manager or container kills the helper when the program exits |
| A foreground group for the program, as proposed | Not built. A pager in the same pipeline would lose the terminal, and a script's shell would not see Ctrl-C |
| **Share the group, and imitate the program** | Chosen |

**Fix.**

- A fatal signal is raised again, without a core file.
- Every signal that can be caught is forwarded, not six. `siginfo` does not say whether a signal was for the group, so a third member with blocked signals shows that. It is `cat`: with a copy of the run, `pkill finchway` would look like a signal for the group, and be dropped.
- The run stops with its program. A short-lived child continues it if somebody continues the program alone, whose network would otherwise stay stopped.
- If the run leads its group and the program creates another, that group gets the group's signals and the terminal.

**A wrong guess.** The terminal was first passed on when the program stopped with `SIGTTIN`. But `timeout` ignores that signal, and only its child stops, which the run cannot see. It now checks the group at doubling intervals, unless its output is a pipe.

**Tests.** The first four of `run_signals`, which fail on 0.4.0. One older assertion expected status 137 after `SIGKILL`, and now expects that signal.

**Cost.** One more process, and 10 ms before a signal is forwarded. A parent that is no shell sees a signal where it saw 128 plus its number.

**Regressions,** found by an independent model's test of the fix. `timeout 1 finchway run -- setsid sleep 60` never ended: `timeout` signals both its child and its group, which merged into one signal for a group that the program had left. Such a signal is now forwarded.
And a second signal within the 10 ms arrived twice, because the observer was reset before that signal had been read. Test: `signal_for_a_group_that_the_program_has_left_is_forwarded`.
