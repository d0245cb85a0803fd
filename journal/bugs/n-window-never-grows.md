# A small window never grew for some servers

**Found by** an independent model's test of clients. At an exit with 100-200 idle streams, downloads from a server without window scaling, or behind a smaller MTU, stayed at 25-36 kB/s.
After a lost SYN-ACK they moved 2.7 kB/s, with gaps of 1.13 s.

**Cause.** A window of three segments grew only once it was full, and these servers never fill it: Linux rounds an unscaled window down, and small segments leave a remainder. Each turn waited a round trip
for the missing bytes. The handshake's round trip included the second after which the SYN-ACK was repeated.

**Fix.** A small window doubles when two turns of one answer each find over half of it used, whatever the reason. The wait is at most 300 ms, and whole seconds are removed from the handshake's round trip.

**Tests.** `a_small_window_grows_for_a_server_that_never_fills_it` and `a_repeated_syn_ack_does_not_lengthen_the_minimum_rtt`. Both fail without the fix.

**Result.** In one run of the reproduction script, the five affected servers moved 1,172-2,941 kB/s, against 1,458-5,412 without Finchway. The longest gap was 0.11 s.
The testing model's variant with `tcp_shrink_window` was not run.

**Cost.** A stream of pushed messages over 2 kB keeps a window of 8 or 17 kB instead of 4.
