# Closed UDP sockets filled an exit

**Found by** an independent model's test of programs. A program under `finchway run` made 450 exchanges, each from a new socket. 338 succeeded. Then all of its 30 TCP connections failed at an idle exit of 10 Mbit/s, and 20 of another client's 30.

**Causes.** Nothing told `finchway run` that a socket had closed, so each flow lasted for 120 s. And a flow counts as a stream, but yielded only to other flows, at their own limit of 1,024.

**Fix at the exit.** Admission owns the table of flows. Before it refuses anything for lack of streams, descriptors or memory, it evicts flows and decides again.
The table holds a flow's leases, so they are free within the same decision; a `busy` answer would have cost a round trip, and a refused circuit has no such answer.

- Any request evicts a flow that has been idle for 2 s.
- TCP also evicts from a circuit with over 16 flows. Otherwise a program that opens hundreds in a second would keep it out for those 2 s.
- A new flow evicts no active one for a stream's room, because the two would replace each other with each datagram.

Giving flows no stream lease at all was rejected on paper: each backlogged flow has the progress floor, and 1,024 of those exceed a small line.

**Fix in `finchway run`.** Once a second, if a flow has sent nothing for that long, it reads the namespace's lists of UDP sockets and ends the flows whose port is gone. A full table does so at once, and else replaces an idle flow.
`sock_diag` would be exact, but needs a module that a kernel may lack. The lists can skip an entry while another socket closes, so each is read twice.

**Result.** 450 of 450 exchanges, and no TCP failure.

**Tests.** `idle_flows_yield_to_streams` and `flows_under_run_end_with_their_sockets` fail without the fixes.

**Cost.** At a full exit, an idle session such as mosh's can lose its source port, and its server's datagrams until the next heartbeat.
