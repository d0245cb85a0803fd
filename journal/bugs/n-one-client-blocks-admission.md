# One client's low-rate circuits locked all other clients out

**Found by** a scenario in which one client splits its traffic over many low-rate circuits. With 50 circuits of 256 kbit/s on relays of 20 Mbit/s, every other client's download and fetch was refused, in 5 of 5 runs.

**Cause.** `interactive_load` counted all low-rate traffic, whoever sent it. The client's share at the guard only reordered cells, and the middle and exit knew nothing of it.

**Fix.** The guard demotes the circuits beyond a client's share to bulk, and tells the later hops. [The options and figures](../client-shares.md#the-low-rate-class).

**Tests.** `greedy-low-rate:short` and its case with two uploading clients are promise scenarios; both failed in 3 of 3 runs before.
`few_clients_cannot_fill_the_low_rate_class_and_lose_no_throughput` fails without demotions, and `demotion_reaches_the_exit_in_both_directions_and_expires` covers the frame.
