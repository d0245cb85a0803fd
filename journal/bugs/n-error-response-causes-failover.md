# One refused lookup sent all others to the second name server

**Found by** reading, as a suspicion from [the same fault in the exit's probe](n-probe-causes-failover.md).

**How it showed.** With mock servers: the first has one zone, and refuses other names or answers SERVFAIL. After any client's lookup outside the zone, the second server answered for the zone too, for 30 s.
The C library always asks the first, so the two can give different addresses.

**Cause.** Any failure of the first server started the failover, although an error response may concern only its name.

**Fix.** Only a server that has not responded is passed over. We rejected a check with a name that the server has resolved before: after a start there is none, and during a failover it learns none.

An independent model's test found the same on real processes, and a second trigger that this fix had missed: one name whose answer takes 0.4 s. A server that has been silent for 150 ms is now asked for the root,
and any response keeps it first. Streams that reached the second server's address: 40 of 40 before, and 0 of 20 after, for each trigger.

**Test.** `failure_for_one_name_sends_no_other_lookup_to_a_later_server` failed before.
`one_faulty_server_fails_no_lookup_and_delays_only_the_first` had required that such a server is skipped, which is this bug. It keeps its bound for a silent server, and permits four queries per lookup at the others.

**Cost.** While the first server answers everything with an error, each lookup takes two more round trips to it, at most 250 ms. A first server that takes longer than that still loses the race, as the manual says.
A slow lookup costs one more query.

**A test of this fix** found two things. The check was cancelled with the race, so a first server 130 ms away was still passed over; the lookup now waits up to 150 ms more for it.
And a first server that has lost its upstream, but has the root cached, now adds 250 ms to every uncached lookup (260 ms against 4 to 9). We keep that cost: it looks like a run of slow names, which any client can request.
