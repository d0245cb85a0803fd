# F22: a client with a working guard showed its address to the authorities

Found by an independent model's test of the directory.

**How it showed.** In 60 s, 12 connections from a client with one working guard while one authority was down, and 76 from one whose clock was 10 minutes ahead.

**Cause.** One answer completed a round only with fresh lists of every authority, and freshness was judged on the local clock. Reading found three more
ways: the dialer tried an authority after 1 s beside a guard with a slow handshake; a restarting guard's `Starting` counted as a failure; and a clock over
an hour behind made every list unusable.

**Fix.**

- Current lists of a majority suffice. A second guard is still asked for the rest, but no authority.
- A client with guards dials authorities only after every attempt at a guard has ended.
- Lists are judged on a network clock: the latest time that a server reported or a majority signed, advanced by the monotonic clock, and never later than
  the local one. A guard cannot set it back, so frozen lists become stale whatever time it reports.
- Lists from the future prove a wrong clock by their signatures. Expired ones may be a replay, so an authority is asked until one has sent no better.
- The next round starts no later than the fallback is due. At 6,500 relays it came after 15 minutes, against the promised 2.

An offset that an authority has confirmed was the first idea. It is lost at a restart, which would show the address once per start.

**Tests.** The four tests of `fallback` that expect no connection fail on the old rounds. Two more check that a client recovers from a guard that withholds or
replays, and reports the true time, an old one, 0 or the maximum.

**After.** 0 connections for all four clients, also in the control.

**Cost.** A client cannot tell a clock that is ahead from guards that all replay old lists in real time. They can keep a restarted client as far behind as its
saved lists were, at most 24 h. A sole guard can withhold a minority of the lists, which two guards could before. A restarted client whose clock is less than a day ahead
gets no clock warning, since only an authority is believed on that. While no majority of the authorities runs, clients still ask the others: that looks like withholding.

## Guards replayed the time of a client's absence (J21)

The network clock started anew in each process, and stood still during a suspend. Guards that reported the time of the saved lists could so keep a client behind by as long as it had been away.

| Option | Verdict |
|---|---|
| Ask an authority through an exit | Not built. Exit policies may reject its port, and the guards can break such circuits, so it needs the direct fallback too |
| Save only the local clock's offset | It would show the address of a client whose clock is set ahead between two starts |
| **Save the estimate against the host's uptime and boot ID, and the offset for later boots** | Chosen |

**Tests.** `restarted_client_asks_the_authorities_if_its_guard_replays_the_lists_of_its_absence` fails without the file. `estimate_follows_the_uptime_within_a_boot_and_the_local_clock_after_it` covers a reboot. No test suspends a host.

Cost: the file `network-clock.json`, written about once per boot. A client whose clock jumps ahead during a reboot, and stays so for 2 minutes, shows its address to an authority once.
The first start after an upgrade has no file, and believes its guards as before. So does a virtual machine whose uptime stood still while it was paused.
