# K51: `finchway run` hung, or outlived its program

**Found by** an independent model's tests of the connectors and of everyday programs.

| Symptom | Cause | Fix |
|---|---|---|
| With an ignored `SIGCHLD`, it never exited | The kernel reaped the program and sent no signal | The default disposition for the run, and the inherited one for the program |
| After 929 failure reports into an unread pipe, connections hung | A blocking write on the only thread | The daemons' log thread, which drops lines |
| It exited up to 30 s late with status 1, while children sent UDP | After the exit, it served its listeners until all were empty at once | A socket filter closes the listeners to new packets first. What is queued is still delivered |

It also raises its own descriptor limit once the program has started, since each UDP flow takes a descriptor.

**Tests.** In `run_signals`: `status_is_the_programs_even_if_sigchld_is_ignored`, `full_standard_error_blocks_neither_connections_nor_the_exit` and `datagrams_of_processes_left_behind_do_not_delay_the_exit`.

Two first versions showed nothing. `unshare` resets `SIGCHLD`, so the test must ignore it after that. And on 0.4.0, the run kept up with four senders, and with eight on its own core; `strace` now slows it.

**Cost.** One more thread.
