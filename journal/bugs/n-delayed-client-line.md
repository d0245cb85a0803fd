# A sudden delay on a client's line tore its circuits down

**Found by** `random-fault`, seed 47101. The clients' packets took 2 s longer for 8 s, every link to a guard closed, and chat gained up to 10 s.

**Cause.** The client's TCP times out, and sends nothing new until its first late packet is acknowledged. So the guard gets one heartbeat that is 2 s old, and the next another 2 s later. It closed the link at 3 s.

**Fix.** On a client's link, the timeout is twice the delay of the latest input plus 0.5 s, from 3 to 4.4 s. Links between relays keep 3 s, because their timeouts add up in a chain of faults.
The far end's probe needs [its further second](../late-hosts.md#false-teardowns) too.

| Virtual time, Linux 6.12 | Links with a false teardown | Slowest chat, s |
|---|---|---|
| `delayed-client`, two seeds, before | 12, 12 | 9.9, 9.5 |
| After | 0, 0 | 4.1, 4.8 |
| Seed 47101, before; after | 12; 3 | 9.9; 4.0 beyond the idle median at p99 |

**Still open.** In seed 47101, five circuits' probes took longer than the far end waits, and one link timed out later. Of twelve further runs of `delayed-client`, one had a probe's timeout. By calculation, a delay of over 2.2 s closes links as before.
In two of those runs, both on the newest kernel, downloads stayed at 45% of their rate for the remaining 13 s, where the old daemon had recovered after its teardowns.
Traces of other runs showed the client's limit on its input, which takes the delay for a full uplink and holds for 30 s.

**Cost.** If a client or its guard is cut off, and its old input arrives after it has also been paused, the teardown takes up to 4.4 s instead of about 3.8.
With both changes, six runs of about 430 overlapping random faults each had slowest teardowns of 3.8 to 4.8 s, against 3.7 to 4.8 before them.

**Tests.** `delayed-client`, which fails without the fix, and `late_input_extends_only_the_timeout_of_a_clients_link`.
