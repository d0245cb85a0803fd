# K25: a command during an upgrade said that the daemon had ended

**Found by** an independent model's test of the operator's tools: 32 of 40 concurrent commands.

**Cause.** `execve` closed the connections that waited for the upgrade's lock, and the status socket was absent for a moment.

**Fix.** The status listener is inherited, and a command repeats a request that was closed without a response. It does so only while the same process ID listens:
otherwise an upgrade that crashed the daemon would be repeated after its restart, and reported as a success. A reload no longer waits for an upgrade, which could outlast its timeout of 3 s.

The first version also repeated a request that the daemon had closed at its own timeout, so a reload beside a stalled disk ran seven times. An independent test found that. An attempt that has lasted the whole timeout is now the last.

We rejected the answer "an upgrade is in progress": `systemctl reload` would fail during a package's installation, and a request that is accepted just before `execve` would still get no answer.

**Test.** `upgrades::faults::concurrent_commands_all_succeed`.

Cost: not measured.
