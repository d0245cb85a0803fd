# Admission and the bounds on peers

Figures are from `cargo bench --bench overload` on two vCPUs unless stated.

## Where the decision runs

A refusal must take under 10 ms at ten times the capacity. Behind the handshake queue it would wait as
long as admitted requests do, 150-230 ms at the median in `handshake-backlog`. So the data-path thread
decides from counters: p99 5-8 ms at 100,000 requests a second on one core, under 6 ms for the other
resources. Each count is a value that is released when dropped, so no error path can leak one.

## How many circuits fit an uplink

The slowest first byte, when all circuits start a download at once on shaped 10 Mbit/s uplinks
(`scenarios/wake-all.toml`):

| Version | Longest wait |
|---|---|
| 2,560 bytes/s per circuit, 440 downloads, first attempts | 1.9-19 s |
| The estimator no longer stays low after a cut | 3.3-3.6 s |
| Experiment: destinations' receive buffers fixed at 64 KB | 3.2 s |
| Experiment: at 16 KB | 1.3 s |
| Narrow initial windows toward destinations (c8ea0c2) | 1.0-1.3 s |
| 3,584 bytes/s per circuit, 325 downloads (32cbae1) | 0.81-0.96 s |

In the first three rows, and in one run of each of the last two, the emulator's delay line ran late,
so those figures are only indicative.

We had counted only cells, and on loopback with a configured rate that looked right (0.5-0.8 s). But
each server fills the exit's 128 KB receive buffer at once. About 36 ACKs for each of 430 sockets are
1 MB, or 0.8 s of the exit's uplink, and they bypass the pacer. The experiments showed that the window
had to be very small to help. What remained was the requests, the first flights' ACKs and one round of
cells in sequence, and only fewer circuits shorten that.

## One client's share

A fixed cap per client is too low for a proxy with thousands of users or too high for a home relay. An
equal split needs to take circuits back. The rule `held <= 7 x free` needs neither: of 64 circuits, a
first greedy client gets 56 and a second 7.

Applying the rule to previous hops looked symmetric, but a middle behind one guard would then refuse
the second client exactly when the first had taken its share. Only guards apply it.

With eight greedy clients the pool never quite fills, so the first flood reported all 4,543 refusals
as `peer_share`, although `max_circuits` was what an operator would have to raise. The reason is now
`peer_share` only for a client that holds most of what is in use.

## A full exit must still resume streams

In the 6,500-relay run a stream was lost because its middle died and its exit, which had measured its
uplink only after admitting more circuits than that allowed, refused 746 replacements. The exit cannot
tell a resume from a new user before the handshake. Raising its limit by the number of detached
streams would hand those slots to whichever spare circuit came first.

The first fix (f6a269d) admitted everybody while the exit had detached streams, on circuits on which
nothing but a resume works. That failed in four ways, the last three found by reading:

- `max_circuits` stayed a hard ceiling, and waiting users took the lost circuits' slots first.
- New users got a useless circuit for 4 s instead of a refusal.
- The allowance was the number of detached streams, which falls while a mass resume still holds its slots.
- At the client, a resume waited for the refusing exit's backoff, and behind other streams' refused builds.

Now the client says that it resumes (35f9ac5). A liar gains only a circuit that opens nothing. The flag is
visible to the middle, so it is sent only after a refusal, which costs one round trip at a full exit. In an
earlier form of `fault-full-exit.toml` the slowest resume fell from 24 s, the end of the run, to 0.37 s.

That version admitted resumes on top of the limit, because it needed no new state. We had reasoned that the
excess was bounded, since new users are refused until it is gone. But they take the slots in the moment
between the teardown and the resume. The independent check saw an exit with `max_circuits = 100` climb to
103, 107 and 163 circuits in three faults. Detached streams now share their lost circuit's admission
lease, and the same check counts 100 before each of six faults.

Guards and middles cannot verify a resume, and the client has others to choose from, so they make no exception.

## Out of descriptors

The first design refused circuits at 85% of the descriptors, and kept the rest for connections that existed
only to be told so. At ten times the capacity that reserve lasted for 178 connections, and 2,382 were closed
without a reason. Worse, the idle links kept the relay above 85% for three minutes, so it also refused the
resumes of its connected clients.

A refusal needs no TLS session. Seven bytes of a plaintext alert carry the reason, and the descriptor is free
again at once (5f34892): 2,388 refusals at a p99 of 1.5 ms. The alert is not authenticated, but neither is
the TCP reset that it replaces. The reserve now serves links to next hops.

## When the CPU is the limit

`event-loop-lag` stops the guard for 45 ms in every 50, and its refusals take 47 ms. No thread of a stopped
process can do better. A lag threshold below 10 ms would refuse sooner, but would not answer sooner, and
would refuse on every noisy host.

The `cpu-bound` case overloads a running guard instead: 20 unlimited downloads and 50,000 requests a second
on one core. It found a defect elsewhere. An iteration read 128 KiB of a link and could write 256 KiB, so with
one inbound link 9 MB stood in that socket, ahead of the typing sessions' cells.

| `cpu-bound`, two or three runs | Typing p50, ms | Typing p99, ms | Refusal p99, ms | Gbit/s |
|---|---|---|---|---|
| One read per link and iteration | 38-72 | 78-128 | 11.0-11.6 | 2.2-2.4 |
| The same, and the handshake thread yields after each batch (dropped) | 49-55 | 116 | 10.4-10.6 | 2.7-2.9 |
| **Up to eight reads** | 9-10 | 37-50 | 10.4-12.0 | 1.7-1.9 |

Yielding cost 40% of the handshakes for less than 1 ms. With the nodes on four shared cores and no flood, eight
reads changed neither throughput nor CPU per byte, and raised peak RSS by 40%, since the backlog is now in queues.

## Refusals on a saturated uplink

In `fault-full-exit.toml` the refusals' p99 was 33 to 76 ms beyond the round trip, at a median of about 1 ms. Both
ends' records put the delay on the way back, and second by second it followed the exit's FIFO: at the first
saturation, at the estimator's probes and after each mass resume. The relay does not queue the refusal, but no
packet can pass that FIFO.

## Stopped readers closed an exit

With `max_queue_memory` at 32 MiB, fewer than 200 stopped readers made the exit reject every new
stream. Windows could grow to 75% of the budget, and admission added per-socket state and refused at
80%, so optional growth alone reached the threshold. Growth now stops at 50% (f971999), which was
enough for the case to pass. Clients now also acknowledge on receipt, so the exit no longer keeps a
copy of a stopped reader's window.

## Oldest first closed the wrong streams

When 1,000 streams that never acknowledge opened at once, the exit reached its limit and reset the
*healthy* downloads: their last acknowledgement was older than every new stream. Waits of normal
length now tie, and the stream that has transferred least goes first (102861a). The defect returned
when holders below 48 KiB were exempted, which exempted the flood (fixed in a290474). Only the
benchmark noticed either time.

In that case the exit's peak RSS is 57-59 MiB with glibc's allocator and 80-84 MiB with mimalloc;
`MIMALLOC_PURGE_DELAY=0` gave 68 MiB in one run.

## Unfinished TLS handshakes

Refusing connections at a full backlog lets silent peers lock everyone out, and evicting at once fails
a burst of real peers. The first version evicted the oldest after 0.5 s and meanwhile left new
connections in the kernel's queue. That queue has no limit per address, and 4,000 silent connections
delayed the next one by 3.4 s. Connections are now accepted at once, and take a slot only when a whole
ClientHello has arrived (72d8c74): under 1 ms, for 5 MiB. A peer that sends one and then stalls can
still add 0.5 s per 512 connections, which takes four addresses.

## Extending only to listed relays

Lists differ between nodes, so trusting the client's address would fail fewer builds. It would also
let anyone make a non-exit connect anywhere, and use an exit as a one-hop proxy. Relays use their own
list, keep delisted relays for an hour, and download early after a miss.

## Streams and standbys

Circuits were a stand-in for streams only while each stream had its own. With one circuit per set of credentials, a
10 Mbit/s exit's 348 circuits could hold 89,000 streams, and all may wake. Streams now have a pool of the same size. We
considered one pool for circuits plus streams, but that halves the users of an exit whose circuits carry one stream each,
and the cost of waking (a request, ACKs, a first cell) belongs to the stream. A pending connect holds its slot, since
refusing after the TCP handshake would show the server a connection that the application never had.

A standby takes a tenth of a lease. An explicit activation frame was our first proposal; a cheating client would never send
it, so each hop counts bytes. At the far end both circuits of a moving stream count at once, and the client has no other
exit to try, so refusing there at the ordinary limit would fail every failover of a full exit. It refuses at twice the limit ([later tightened](false-refusals.md)).

We expected to need a new rule for equal shares of a full guard, and sketched preemption of the largest holder's newest
circuit. It was not needed: under `held <= 7 x free` a freed slot always goes to a smaller holder. Three greedy clients that
start at 875, 109 and 14 of 1,000 all end between 305 and 333 (`shares_become_equal_as_leases_end`), and no admitted circuit is
ever closed. Shares of the *bandwidth* are the scheduler's job.

## Listeners

A cap alone turns descriptor exhaustion into a lockout, and a timeout alone only sets the price of one. Every listener
therefore evicts its oldest unfinished connection for a newcomer, once that is older than an honest handshake: 20 ms for
metrics, 100 ms for the proxy, 500 ms for TLS. `TCP_DEFER_ACCEPT` would keep silent peers in the kernel, but one byte defeats it.

Incoming connections could take 85% of the descriptors while streams stopped at 75%, so connections alone disabled an exit.
They now get half at a node that serves streams.

A full guard refused the authorities' tests like any connection, and was unlisted. It keeps four descriptors for their
addresses, and peeks at the ClientHello's ALPN, because in a testing network every client has an authority's address.

## Links

An exit authenticated itself to endpoints. A client could name a forwarder to a relay as an "endpoint", and that relay took
the link for the exit's. Tor accepts a link as canonical by its source address, which costs a second link for every relay behind
NAT or with several addresses. An endpoint never used the exit's identity, so the exit now connects anonymously.

A removed client could resume with its token alone. Checking each resume in the control plane would add a thread switch to
every failover, and leave attached streams running. The endpoint resets the client's streams at the reload instead.

## Still open

- Later work has its own entries: [a relay that has never saturated its uplink](uplink-test.md), and
  [where a refusal waits](refusal-latency.md), which also revisits yielding.
- On a 2 Mbit/s middle, a burst that builds all its circuits at once adds 230-290 ms to another
  client's p99. Their first cells are low-rate traffic too. Only a loaded relay
  [limits the rate](crowds.md) at which they start.
- `event_loop_lag` is an average, so about a quarter of a flood was still admitted by a guard that
  was stopped 90% of the time.

## Fuzzing

No target found a defect. First runs, of 2 minutes each: `frame` 1.9 million inputs, `message` 3.3,
`onion` 2.1, `directory` 2.2, `proxy` 1.8, `handshake` 0.28 and `tls` 0.09; `data_path` ran 55,371 in
10 minutes. It starts threads and two TLS sessions per input, so it deserves the longest runs.

After the changes to heartbeats, `Create`, `Extend` and connection refusals, every target ran for 2 minutes again, and
`tls` and `data_path` for 5 more, without a finding.

## One pure function

**Problem.** The reserves were spread over five methods that each took their own snapshots and locks, and `status` restated the decision. A review found one bug that came of it:
[a check that changed state](bugs/n-refused-move-frees-slot.md) before a later check could refuse. Most rules could be tested only with a running data path.

**Design.** `decide_admission(capacity, usage, class)` reads two snapshots and changes nothing. One lock covers the snapshots, the decision and the new leases, and the ledger then records what later decisions must remember.
The reserves are the arms of one `match`. `status` asks for a new user's circuit, connection and stream.

| Option | Verdict |
|---|---|
| A table of constants, with a percentage and flags for each class | Rejected on paper. Three reserves depend on the usage, and would each need a flag that only one row sets |
| One lock for all counters, also taken when a lease is dropped | Rejected on paper. A release only lowers a count, so it cannot make a decision wrong |
| The lone client's refusal at its [low-rate share](client-shares.md#the-low-rate-class) as a class | Left in the data path, which has the client's rates |

**Checked against the old code** before its deletion. Both versions got the same generated operations over a simulated data path and clock: 3,000 seeds, and 5.4 million decisions
of every class, with every refusal reason that admission gives. All were equal once the first of these differences was repaired in the old copy.

- The old code counted expired slots of lost circuits against their maximum, and could then keep no slot for a newly lost one. It showed at seed 632, and only after we had skewed the generator toward one client:
  the first version had produced 2 `peer_share` refusals of circuits, and the second 28,937. Test: `expired_slots_do_not_displace_that_of_a_newly_lost_circuit`.
- `status` was compared 376,000 times. In 14% both versions refused, but the old one named another reason, since it tested the limits in another order than requests did.
  In 37 cases only one of them refused, for `streams` or `uplink_test`: the new answer is that of a real request.
- By reading, the old `status` also ignored the limit on a far end's incoming connections, and could itself start the 20 s hold after an overload.

The refactoring makes no claim about speed, and we did not measure it.
