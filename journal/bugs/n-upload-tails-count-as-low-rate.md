# Finishing uploads counted as low-rate traffic at the exit

**Found by** an independent model's test. While one client's 100 uploads of 150 kB finished at an exit of 5 Mbit/s, another client's chat gained 226 ms at the median, and three of its opens failed with `interactive_load`.

**Cause.** The flow to a server took its class from the demand of the latest cell. An upload's last cells leave an empty queue at the client, and declare a low rate. The exit still held up to a stream window, and wrote all of it as low-rate traffic.

**Fix.** A low demand no longer overrides the exit's own queue. Datagram flows already had that rule, so the special case for them is gone.

**Result.** The same script shows no added delay and no failed open, in one run in real time.

**Test.** `backlog_for_a_server_is_bulk_although_its_cells_declare_a_low_rate`.

Cost: a session's backlog of over 16 KiB after a stall is bulk toward its server until it has drained.
