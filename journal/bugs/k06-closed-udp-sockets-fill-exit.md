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

## Flows in use: partly open

An independent model's test of that fix offered 10 Mbit/s in 200 flows to an exit of 4 Mbit/s. Another client lost 30 to 36 of 113 to 141 TCP connections, against 38 of 70 in 0.4.0.
The first client had spread its flows over dozens of circuits, most of them with under 16. So now any flow yields to TCP while flows are most of the streams (`flows_in_use_on_many_circuits_yield_half_of_the_streams_to_tcp`).

That closes a real gap, but it was not the main cause. With the [shares of small hops](k09-client-fills-small-hop.md), 7 of 141 failed in one run, and with this rule too, 0, 4 and 11 of 143.
The exit counted 37 to 276 refusals for `interactive_load`, and by reading, it rejects a stream on a spare circuit as `overloaded` for those. The client had built over 850 circuits in 45 s in the runs that failed.
Its pool takes a flow that drops most of its datagrams for a session, and moves it to a new circuit, whose first 48 KiB no share counts. The next step is to let such a flow declare its backlog at the client. We had no time for it.
