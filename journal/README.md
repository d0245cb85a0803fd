# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. Figures belong
to the commits that an entry names; the [manual](../README.md#documentation) describes the present.
**Replaced** marks a mechanism that is no longer in the code.

## Bugs

[`bugs/`](bugs) has one entry for each bug that was fixed or listed as known since 0.2.0: who found it, its cause, the attempts, the test and the cost. Names with `f` and a number were known at 0.2.0, those with `k` or `j` at 0.4.0, and those with `n` were found in between or later.

- [base-of-0.3](bugs/base-of-0.3.md): The daemon that those fixes start from.
- [cost-of-fixes-after-0.4](cost-of-fixes-after-0.4.md): A busy relay before and after the first fixes of 0.4.0's bugs.
- [boundary-values](boundary-values.md): Hostile values at every position, and the fuzz targets.

## Uplink and sockets

- [queue-model](queue-model.md): Measuring the uplink by fitting a queue to the sender's own bytes.
- [estimates-after-faults](estimates-after-faults.md): Trials behind fq_codel, pulses after a dip, and the pacer's overdraft.
- [rate-controller](rate-controller.md): A ramp with a delay threshold. **Partly replaced** by [queue-model](queue-model.md).
- [tick](tick.md): How often a relay wakes, and what that costs.
- [write-path-layers](write-path-layers.md): What each layer of the first write path gains.
- [uplink-estimator](uplink-estimator.md): Finding the uplink's rate with pulses. **Replaced** by [rate-controller](rate-controller.md).
- [uplink-sawtooth](uplink-sawtooth.md): The first estimator, which raised the rate until a queue appeared. **Replaced** by [uplink-estimator](uplink-estimator.md).
- [probes](probes.md): When a delay probe measures the wrong thing. **Partly replaced** by [rate-controller](rate-controller.md).
- [token-buckets](token-buckets.md): Recognizing a shaper. **Replaced** by [rate-controller](rate-controller.md).
- [cold-start](cold-start.md): The estimate of a relay that has never been loaded. **Replaced** by [rate-controller](rate-controller.md).
- [congestion-control](congestion-control.md): When a socket uses Reno, BBR or CUBIC.
- [lossy-paths](lossy-paths.md): Goodput and stalls under random loss.
- [tail-packets](tail-packets.md): Repairing a lone lost packet in one round trip.
- [cold-links](cold-links.md): Where a page's time goes: records, credit and idle congestion windows.
- [second-connection](second-connection.md): Why a link has no second connection for interactive cells.

## Downlink and flow control

- [window-leases](window-leases.md): A first flight for every server, and further bytes as leases of one budget.
- [generated-network](generated-network.md): Held requests, colliding flights and shrinking windows at the slow exits of 160 relays.
- [window-announcements](window-announcements.md): The renewed trace of slow exits, and why their flights missed the schedule.
- [window-restoration](window-restoration.md): Announcing a window to a silent server, and withdrawing only in surges of downloads.
- [waking-streams](waking-streams.md): Why streams that wake together stalled or delayed chat, and why pages waited at a full exit.
- [surges-without-withdrawal](surges-without-withdrawal.md): Why every request keeps its window, and how a surge's transfers share the line.
- [busy-exit](busy-exit.md): Pages through a saturated exit, why its streams failed at 1 Gbit/s, its CPU time, its second worker, lookups and distant servers, and which window rules matter.
- [window-helper](window-helper.md): The privileged process that withdraws a window.
- [rising-limits](rising-limits.md): Why limits of servers and links stayed low after a fault, and how they return.
- [bandwidth-controller](bandwidth-controller.md): One downlink controller for all workers, and limits that rise again.
- [bottleneck-classifier](bottleneck-classifier.md): One classifier of delay for both directions: slow clients, false delay and hidden delay.
- [policers](policers.md): Lines that drop packets without a queue.
- [ingress](ingress.md): Announced rates and servers' windows.
- [server-windows](server-windows.md): Opening a server's window by an exact amount. **Replaced** by [window-leases](window-leases.md).
- [downlink-estimator](downlink-estimator.md): Telling a downlink's queue from jitter, losses and false reports.
- [credit](credit.md): The size of credit windows.
- [downlinks](downlinks.md): Spacing credit grants. **Replaced** by [ingress](ingress.md).
- [downlink-rate](downlink-rate.md): The rate of the downlink budget. **Replaced** by [ingress](ingress.md).
- [destination-windows](destination-windows.md): The queue that an exit's own ACKs built. **Partly replaced** by [ingress](ingress.md).

## Priority

- [priority](priority.md): The low-rate class and the progress floor. **Partly replaced** by [bulk-weights](bulk-weights.md).
- [bulk-weights](bulk-weights.md): Pages, editors and video beside downloads.
- [client-shares](client-shares.md): A fair share for each client of a guard.
- [excess-marks](excess-marks.md): Shares at a middle, and why the marks do not reach an exit.
- [cell-sizes](cell-sizes.md): Why there are two cell sizes.

## Streams and failover

- [failover](failover.md): Detecting a stall, and moving in one flight.
- [moving-transfers](moving-transfers.md): Bounding the stale and duplicate cells of a move.
- [shared-circuits](shared-circuits.md): Streams behind a new download's queue.
- [bounded-queues](bounded-queues.md): Streams that stall each other on a slow line: the bulk window, crowds and small cells.
- [late-margin](late-margin.md): When a round trip counts as late.
- [silent-relays](silent-relays.md): Using heartbeats to repair a double failure.
- [late-hosts](late-hosts.md): Hosts that stall with their packets, and what amplified their lateness.
- [stall-notices](stall-notices.md): Late and false teardowns under repeated faults.
- [teardown-deadlines](teardown-deadlines.md): Dated deadlines instead of stall notices and probes.
- [correlated-failures](correlated-failures.md): A third circuit in time, when the standby has failed with its primary.
- [standbys](standbys.md): Ready standby circuits against building on demand.
- [stream-resume](stream-resume.md): Exactly-once delivery across circuits.
- [stream-ends](stream-ends.md): The rules by which a stream ends.
- [stream-ending-states](stream-ending-states.md): Those rules as explicit states, and a test of every order of events.
- [stream-io](stream-io.md): Streams without sockets.
- [stream-lifetime](stream-lifetime.md): The earlier timers. **Partly replaced** by [stream-ends](stream-ends.md).
- [liveness](liveness.md): Dating heartbeats. Its timers are **replaced** by [failover](failover.md).
- [latency-after-faults](latency-after-faults.md): Why resumed downloads delayed other streams.

## Client

- [paths-and-guards](paths-and-guards.md): Two guards, lasting paths and the client's state machine.
- [fastest-middle](fastest-middle.md): Comparing a path's middles for interactive streams, avoiding slow relays, and why the median gains little.
- [early-reply](early-reply.md): Round trips to the first byte in each interface, the early SOCKS reply, and the exit status of `connect`.
- [pool-states](pool-states.md): Explicit states in the pool, and one order of routes.
- [user-control](user-control.md): A new identity, the list of streams, several listeners, and relays by name.
- [run](run.md): A network namespace for any program, and what it hides of the host.
- [datagrams](datagrams.md): UDP as records in a reliable stream, at the exit, in SOCKS5 and inside `finchway run`.
- [restricted-networks](restricted-networks.md): Ports, proxies and bridges behind one function, and how a new client gets its first lists.
- [indirect-links](indirect-links.md): A window for links whose `TCP_INFO` ends at a proxy.
- [client-library](client-library.md): The client as a library, with the proxies on top.
- [client-rules](client-rules.md): Reference for the retry rules and rate limits.
- [circuit-building](circuit-building.md): Racing, probing and spares. **Partly replaced** by [paths-and-guards](paths-and-guards.md) and [standbys](standbys.md).
- [proxy-protocols](proxy-protocols.md): SOCKS4, lookups and plain HTTP.

## Recovery

- [retry-budget](retry-budget.md): Backing off repairs, so that a shared line recovers.
- [home-routes](home-routes.md): Returning transfers to their routes after an outage.
- [crowds](crowds.md): Pacing new circuits at a loaded relay, and telling a crowd from a burst that fits.
- [random-faults](random-faults.md): Measuring recovery on random networks, the lasting failures that they showed, and every feedback loop.
- [unused-circuits](unused-circuits.md): Counting spare and idle circuits as a tenth, and admitting their next stream.
- [former-primaries](former-primaries.md): Freeing the slots of a circuit that its streams have left.
- [address-changes](address-changes.md): Learning of a new address from netlink.
- [heartbeats](heartbeats.md): Less than half as many packets on an idle link, within the same bound on teardowns.
- [idle-circuits](idle-circuits.md): Rare heartbeats for circuits without streams: built, measured, and removed to keep P2.
- [dormant-clients](dormant-clients.md): An unused client closes its circuits, and downloads the directory rarely.

## Protocol and hidden services

- [link-version-4](link-version-4.md): Explicit tags and negotiated extensions.
- [hop-roles](hop-roles.md): Roles in place of positions, and a far end that dials.
- [hidden-services](hidden-services.md): Gateways, joined circuits and sessions.
- [service-lanes](service-lanes.md): Short transfers that share a session.
- [service-directory](service-directory.md): Names, descriptors and stores.
- [control-protocol](control-protocol.md): What stem and OnionShare need of Tor's control protocol.
- [hidden-services-review](hidden-services-review.md): An independent review, and how a service could find a client's guard.

## Admission and memory

- [stream-memory](stream-memory.md): Reserving memory for credit and kernel buffers.
- [admission](admission.md): When a node refuses, and the bounds on peers.
- [false-refusals](false-refusals.md): Refusals of load that fits, and `max_circuits` as a ceiling.
- [bursts-that-fit](bursts-that-fit.md): Why the pace of starts follows the downlink.
- [slowed-lines](slowed-lines.md): Admitting by a line's first queue, and three tests with padding that failed.
- [refusal-latency](refusal-latency.md): Where a refusal waits.
- [capacity-test](capacity-test.md): A new relay's test of its line, and the authorities' tests of its claim.
- [uplink-test](uplink-test.md): Measuring an idle uplink with padding. **Replaced** by [capacity-test](capacity-test.md).
- [connection-floods](connection-floods.md): TLS floods at a relay of unknown capacity.
- [mass-start](mass-start.md): Thousands of downloads that start at once.
- [mass-close](mass-close.md): Closing 20,000 circuits at once.
- [memory-after-bursts](memory-after-bursts.md): Resend buffers, and returning memory.
- [stalled-holders](stalled-holders.md): Memory that stalled streams hold. **Partly replaced** by [stream-memory](stream-memory.md).

## Engine and CPU

- [engine-without-io](engine-without-io.md): The data path as a state machine.
- [engine-layers](engine-layers.md): Splitting the engine into links, forwarder and sessions.
- [data-path-ownership](data-path-ownership.md): One data path for all daemons, on several workers.
- [link-io](link-io.md): Sharded schedulers against I/O threads, and epoll against io_uring.
- [busy-relay](busy-relay.md): The cost of 3,000 links and 25,000 circuits.
- [busy-relay-cpu](busy-relay-cpu.md): Reducing that cost from one core to two thirds.
- [busy-relay-turns](busy-relay-turns.md): False surpluses and single-cell writes among 2,000 downloads.
- [busy-relay-roofline](busy-relay-roofline.md): Where that relay's CPU time goes, its use of the line, and 10 Gbit/s.
- [cpu-quota](cpu-quota.md): Slowing bulk under a cgroup's CPU quota.
- [busy-relay-time](busy-relay-time.md): That relay's time beside its limit, where exchanges wait, and prefetching.
- [early-turns](early-turns.md): Bulk turns in the writes of the floor and of control frames.
- [million-clients](million-clients.md): A guard, a middle and an exit with their shares of a million clients.
- [flat-out-cpu](flat-out-cpu.md): Throughput per core, against Tor's.
- [tls-records](tls-records.md): Why the data path protects TLS records itself.
- [cell-buffers](cell-buffers.md): Where a queued cell is stored.
- [circuit-handshake](circuit-handshake.md): 8,000 handshakes a second on one core.
- [interfaces](interfaces.md): The speed of SOCKS, `connect` and endpoints.

## Directory and operation

- [directory-agreement](directory-agreement.md): Agreement without a voting protocol.
- [directory-format](directory-format.md): Lists, diffs and a cold start with 6,500 relays.
- [directory-recovery](directory-recovery.md): Restarts, lying authorities and wrong clocks.
- [network-successors](network-successors.md): Replacing authorities in a running network.
- [configuration](configuration.md): Flat files, units, errors and reloads.
- [upgrades](upgrades.md): Passing streams to the next program by `execve`.
- [operations](operations.md): `testnet up`, `status` and the Debian package.
- [manual-structure](manual-structure.md): The manual's layout, and which known issues are not bugs.
- [newcomer-check](newcomer-check.md): The manual followed by a new user, and the package under systemd.
- [exit-resolver](exit-resolver.md): An exit's DNS, and reporting its own failures.
- [quota](quota.md): The monthly quota under a wrong clock.

## Test methods

- [network-emulation](network-emulation.md): Namespaces, shapers and the delay line.
- [impairments](impairments.md): Loss, reordering, CPU quotas and used streams.
- [headline-latency](headline-latency.md): The excess p99, and what counts as recovered.
- [harness-binary](harness-binary.md): Keeping the harness out of the packaged daemon.
- [virtual-time](virtual-time.md): Sweeps under User-Mode Linux.
- [many-machines](many-machines.md): One scenario on many machines.
- [engine-simulation](engine-simulation.md): Seeded tests of the engine.
- [history-checker](history-checker.md): Checking the promises from nodes' histories.
- [comparing-with-tor](comparing-with-tor.md): Keeping the comparison fair.

## Past results

[Performance](../docs/performance.md) has the current figures.

- [baseline](baseline.md): The first complete version.
- [release-0.4-figures](release-0.4-figures.md): The single runs behind the figures of 0.4.0.
- [release-0.2-sweep](release-0.2-sweep.md): The builds behind the figures of 0.2.0, and what became worse.
- [random-networks](random-networks.md): Where exchanges waited on networks that nobody tuned for, and the faults between mechanisms.
- [performance-0.1](performance-0.1.md): Latency and goodput of 0.1.0.
- [capacity-0.1](capacity-0.1.md): CPU and memory of a busy relay in 0.1.0.
- [ablation](ablation.md): Which of 22 control mechanisms in 0.1.0 had an effect.
- [punctual-paths](punctual-paths.md): 640 and 6,500 relays on late hosts, judged where the packets were on time.
- [network-time](network-time.md): Where the time goes on a whole network, beside its limits.
- [whole-network](whole-network.md): The promises on up to 6,500 relays.
- [promise-check](promise-check.md): Independent checks of the promises in 0.1.0.
- [promise-check-failover](promise-check-failover.md): The same for 0.2.0, with failover.
- [promise-check-release](promise-check-release.md): The same for the release, with shaped downlinks, suspends and real time.
- [promise-check-link-4](promise-check-link-4.md): The same after 0.3.0, with the review of the changed tests.
- [promise-check-upgrades](promise-check-upgrades.md): The same with upgrades, `finchway run`, UDP and restored windows.
- [promise-check-bridges](promise-check-bridges.md): The same with bridges, early replies and fewer heartbeats.
- [promise-check-0.4](promise-check-0.4.md): The same for 0.4.0, with P3, lost stores and upgrades from the previous build.
