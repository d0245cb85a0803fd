# K18: the new program failed to start, after the point of no return

**Found by** an independent model's test of the operator's tools. Without a free inode, or with the address of `metrics_listen` down, an upgrade ended the daemon and reset all streams.

**Cause.** The new program repeated an ordinary start, of which the check covered only the configuration. We went through that start, and found more such steps:

| Step | Could fail by | Now |
|---|---|---|
| Read the configuration and the network file | An edit after the check | The check prints the texts that it has read, and the new program parses those |
| Create and lock the data directory | A read-only or frozen file system; a second daemon | The lock is inherited |
| Bind the status socket and the metrics address | No inode; no address | Inherited. After an upgrade from 0.4.0, which passes neither, they are retried in the background |
| Load the identity key | A damaged key. A missing or replaced one silently changed the identity, so no stream could resume | Checked against the running daemon's identity |
| Load `quota.json` and `network.json`, open `history_file`, start threads, check the descriptor limit, list the interfaces | Damage or limits | Checked |

A list of checks would drift from the start that it mirrors. So the check runs the real `take_over`, with unbound sockets as listeners, as many descriptors as the daemon has streams,
a data directory that discards writes, and a runtime that nothing drives.

That had two side effects. The check's workers recorded their start in `history_file`, so a scenario's checker split each stream's record, and reported first bytes as delivered twice. The check now only opens that file.
And for 0.1 s after the check, opening the new file for writing failed with `ETXTBSY`. A C program showed the cause: from the fifth thread on, Linux resizes the process's futex table,
which holds its address space for a grace period of RCU (75 ms with six threads, none with four). The check therefore selects the global table.

An independent test then found that more workers could leave no descriptor for the links on which streams resume, and that an upgrade accepted an absent address in `exit_source_addresses`, which a reload rejects. The check now covers both.

**Cost.** With 100 streams on a loaded host, three alternating runs of 12 upgrades each gave medians of 37 to 57 ms for the command, against 33 to 42 ms before, and of 102 to 117 ms for the streams' pause, against 108 to 112 ms.
The check needs as many free threads as the daemon has. The handover has version 2, and version 1 is still read. Release 0.4.0 would find the inherited lock taken and leave SIGTERM blocked, so it rejects a downgrade in place, and the daemon continues.

**What remains.** A key or state file that is damaged within the milliseconds between the check and the start still ends the process, as does a lack of memory.
The older test of a failed start damaged the key beforehand, which is now refused. It stops the process at `execve` instead, and damages the key then.

**Tests.** `upgrade_needs_no_inode_no_write_and_no_metrics_address`, `upgrade_is_refused_if_the_start_would_fail_or_change_the_identity` and `new_program_runs_the_configuration_that_it_has_checked`, in `upgrades::faults`.
