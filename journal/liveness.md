# Is the peer's process alive?

## Problem

A link was dead after 3.7 s without input. About one seed in seven of `fault-random.toml` missed the 5 s
teardown bound, always in the same way: a link was cut, its other end was paused during the cut, and the
cut ended first. The paused host's kernel then retransmitted what the process had written seconds earlier,
and that input restarted the timeout. The longest teardown took 7.0 s. `fault-overlap.toml` scripts the case.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout after a long silence | Not built: two harmless 2 s pauses in a row would close the link |
| Each end echoes the other's heartbeats | Not built. An echo that waits for the next heartbeat is up to two intervals old, so tolerating a 2 s pause takes a timeout of 4.7 s or twice the heartbeats |
| TCP timestamps | A retransmission gets a new one, and no socket option returns it |
| The sender's clock in each heartbeat, against a windowed minimum of the offset | Not built: it needs the window's state on every link, and an absolute clock would identify a client on its next link |
| **The time since the sender's previous heartbeat** | Chosen (e6177ee) |

The receiver keeps one instant, the latest at which the newest heartbeat can have been written:

```text
alive_at = min(now, alive_at + 1.1 x elapsed)
```

A punctual heartbeat sets it to `now`. A delayed one advances it only as far as the sender's own clock did.
The extra tenth replaces the windowed minimum: it absorbs clock drift, rounding and a route that gets longer.

We had rejected timestamps earlier as "a cost on every link for a rare double fault". The cost is two bytes
in an idle heartbeat, and three per 50 ms on a busy link, in writes that happen anyway. The change also
removed a `TCP_INFO` read, with which a process that woke from its own pause had dated its unread input.

## Old is not dead

By age alone, a link behind a queue that suddenly holds 4 s would be closed although it delivers. So the
input must also have stopped for 0.5 s. A paused peer's old data ends within a few round trips, so this adds
at most about that much to the worst case. It also lets a link survive a cut that ends just in time, when
the first retransmission is old and the fresh heartbeats are a round trip behind it.

## Result

| `fault-overlap.toml`, one run each on busy cores | Teardown, ms | Next byte at the application, ms |
|---|---|---|
| Any input is a sign of life | 6,215 | 6,878 |
| Dated heartbeats | 3,807 | 4,506 |

## Faults that swallow a teardown

A teardown travels hop by hop, so a relay that is paused just before its own timeout holds it back. That is the
[5.98 s of seed 228](latency-after-faults.md#what-remains). With these heartbeats, no rule can prevent it. Compare two
histories, each with the middle's last heartbeat at 0 s and a pause of the exit from 3.2 to 5.2 s:

| The middle | Required at the endpoint |
|---|---|
| Is cut off at 0 s | A teardown by 5 s |
| Is paused from 1.25 to 3.25 s | No teardown, since both pauses last 2 s |

The endpoint receives the same bytes in both until 5.2 s, whatever the exit tells it. A third fault adds another 2 s. The checker
restarts its clock at a second fault for this reason, but only within 5 s of the first.

| Option, none built | Cost |
|---|---|
| Heartbeats from end to end | A cell per circuit and second each way, or 205 Mbit/s for 25,000 circuits. Two consecutive pauses tear down |
| A timeout of 2.45 s, so that two fit into 5 s | Five times the heartbeats. A busy link would survive 2.4 s of loss recovery, not 3.7 s |
| A relay warns the next hop of an overdue neighbour, with a deadline that it can revoke | This would satisfy the checker. Two pauses and an interval must fit into 5 s, so it takes 56% more heartbeats, and two frames per circuit for each late one |

The miss occurred once in about 4,000 random faults, and no application can observe it: a resume does not wait for the far end's teardown.
