# K54: mosh reached another address, and FTP failed without EPSV

**Found by** an independent model's test of everyday programs.

## mosh

**Symptom.** Behind two rotating A records, 3 of 10 sessions under `finchway run` never connected, and 15 of 25 in the report.

**Cause.** A placeholder stands for a name, which each stream and flow resolved anew, often at another exit. mosh looks it up once, and expects its UDP at the host of its ssh.

| Option | Verdict |
|---|---|
| The client resolves each name first, and connects to one address | Not built. It costs every new name a round trip, and loses the exit's race between addresses |
| Send a flow's first datagrams to all addresses | Not built. They would reach hosts that the program never chose |
| **The exit reports the address with its confirmation** | Chosen, as extension 21. An older exit sends `Opened`, and the flow uses the name as before |

A run's flows to a name go to the address of its latest stream, and each UDP port keeps its first choice, so that a second ssh does not redirect a session that roams.
If no exit allows UDP to that address, the name is used. Streams are not pinned, since a dead address would then break a name for the whole run. Endpoints and services report nothing, and a report of theirs is ignored.

**Tests.** `datagrams::datagrams_under_run_reach_the_address_that_tcp_has_reached`, and `session_keeps_its_address_and_a_service_pins_none`.

**Cost.** 5 or 17 bytes in the confirmation of a stream to a name.

## FTP

**Cause.** Every name has an IPv6 placeholder, glibc preferred it, and a program that believes to use IPv6 does not try `PASV`.

**Fix.** The run's own IPv6 address is deprecated, so resolvers sort IPv4 first. A replaced `gai.conf`, as proposed, would need that file to exist.
Omitting the AAAA record when an A query has preceded it was rejected, because it would deny a record. A program that tries IPv6 first whatever the order still needs `-4`.

**Test.** `run::name_resolves_to_ipv4_first_as_ftp_without_epsv_needs`, which fails on 0.4.0.

## A later mosh session reached the first one's host

An independent model's test started several sessions in one run. Each mosh-server takes port 60001, and the port kept its first address for the whole run. 2 of 8 second sessions never connected.

A pin now belongs to a session. It ends when the program closes the session's last socket, or a minute after its flow has failed. A new flow continues a session only if that has lost its flow, or has had no answer for 5 s, as before mosh changes its socket.
So a second session beside a working one follows its own ssh too. Keying the pin by the source port would break that change of sockets, and finding the owning process would take a scan of `/proc` for each flow.
A second session that starts while the first is silent still goes to the first host.

**Test.** `later_session_on_the_same_port_follows_its_own_stream`. By the old rule, all three cases get the first address.

Cost: a lock and a clock reading for each answer.

An independent model's test broke that in two ways. Two sessions that lost their exit together swapped hosts for up to 136 s, and a session that was suspended for 3 minutes lost its pin.
Both came from a lost flow, which closed the descriptor that identifies the program's socket. The client now keeps that descriptor, and opens the next flow itself. A new socket draws at random among the silent sessions.
A resumed session then still stalled for 50 s. By mosh's order of calls, its old socket is answered just before it uses the new one, so a session now counts as silent for 5 s more.
Sending the source port with each handover would have needed a new message, which a running client of 0.4.0 rejects. No test of ours has two hosts behind a name; `mosh_survives_the_loss_of_each_relay` covers the reopening.

## An open that moved reported no address

The same test lost the guard's packets at each connect. Only the confirmation on the first circuit had the address, so 5 of 10 connections left the previous host pinned.
The exit now keeps the address, and adds it to the confirmation of each repeated open. No test of ours shows it.

Cost: 17 bytes for each stream at a far end. The address is not handed over at an upgrade.
