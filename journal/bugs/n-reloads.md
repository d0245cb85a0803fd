# Reloads that reported success, and an early SIGHUP

Leads from an independent model's test of the operator's tools. Each test is in `operation::reloads` and fails on the old daemon, except that of durations, which is in the configuration crate.

| Lead | Cause | Fix |
|---|---|---|
| `reload --config OTHER` returned 0 for an invalid file | The file only located the daemon, which read its own | The command compares device and inode with the daemon's file, and exits with 2. Paths would differ in a container |
| After `data_directory` was edited, it said that no daemon runs | The socket is in that directory | The message adds that the key needs a restart. The status stays 1 |
| An `exit_source_addresses` entry that the host lacks was accepted | Nothing checked it | A reload refuses a new one. A start does not, since at boot the address may be late |
| SIGHUP in the first 20 ms ended a daemon | The handler followed the reading of the configuration | It precedes it, and the signal becomes a reload. Only `exec` and the parsing of arguments come earlier |
| `resume_timeout = "7 d"` was rejected | The parser knew no days | A day is 24 h |

## Not reproduced: a raised `bandwidth_rate` takes over 9 s

A middle's limit was raised from 0.2, 1, 5 or 20 Mbit/s to 20 or 50 during a download, from a cold start, after a saturated loopback, and behind a token bucket of 150 Mbit/s. In 10 transitions each on
`6cee33f` and on the fixed code, the download had at least 75% of the new limit in its second second. Paths with delay were not tried.
