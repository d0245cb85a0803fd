# Checking the promises from histories

Verifying payloads at the applications shows that a run was correct, but not why, and it cannot see a
late teardown at the exit, an idle stream, or a slow refusal. So every node records its history and
one checker joins the records.

## What to record

| Option | Why or why not |
|---|---|
| A record per cell | 3,000 records a second per link end at 50 Mbit/s. The recorder would become the load |
| Counters in `/metrics` | No way to match the two ends of one circuit, and lost with a killed process |
| **A running digest per circuit and direction** | Written at powers of two and every 256 cells. One equal pair proves order, count and content of all cells before it |

Records are flushed every 20 ms, so a killed process loses its last ones. No check may therefore infer
anything from a missing record, unless a later record of the same process exists. Offsets are compared
in the order that a resume imposes (request, attachment, confirmation), which needs no clock.

## Whom does a fault excuse?

P3 and P4 have to hold for circuits that avoid a failed relay. Leaving out all samples near a fault
would be simple, but in `fault-random.toml` some fault is nearly always active. So the checker traces
each stream's path through the relays' records, links the stream to its flow by the application's
port, and excuses only that flow. Even so, most exchanges of that scenario are excused (6,400 to 7,700
in the first runs), which is why the single-fault scenarios carry the latency figures.

The checker was wrong seven times:

| Symptom | Cause | Change |
|---|---|---|
| Teardown "after 14.8 s" | A circuit begun during a pause and completed after it was expected to break | Needs an attachment before the fault ends (09a3442) |
| Recovery "after 240 s" | A stream that has sent nothing gets a new token at a new exit | The old name is not followed |
| Recovery "after 49 s" | A fault that the circuit survived was blamed for a later resume, and excused the flow until then | Stricter (8b56cf2) |
| A 1.3 s gap "without a fault" | A cut exit's own connection to the destination was still in TCP's backoff | Excused like a link (8b56cf2) |
| 3,990 acknowledged bytes "lost" | Since 888f942 a client acknowledges on receipt, and the load had closed its socket at the end of the run | A client's buffer counts while the stream is open, and at a connection reset |
| None: a review by another model found that a 30 s stall after a survived fault would pass | A gap that overlapped an excused period was dropped whole | Only the overlap is excused (8da2c2e) |
| Teardown "after 17 s", just after the same relay's next kill | By all signs the first row again, for a relay that had restarted | The same rule for kills |

## Can it fail?

Besides the tests that edit a recording, we ran daemons with one defect each: 30 chat streams, six
downloads and one paused middle. The unmodified build passed every check.

| Defect | Failed checks |
|---|---|
| One received cell in 4,096 is dropped | P1. No application noticed, because resume repaired every loss |
| A sender resumes at its acknowledged offset and the receiver keeps the repeats | Wrong bytes on 10 streams, P1 and recovery. The offset check of P2 stayed silent, and now also compares received with sent bytes at a close |
| Heartbeat timeout of 5.5 s | P2: teardown 5,597 ms, recovery 5,852 ms |
| Some refusals wait for 50 ms | P5: 65.5 ms |

P3 and P4 needed no artificial defect, as the next table shows.

## What it found

| Finding | Before | After |
|---|---|---|
| The uplink estimate collapsed, once from 50 to under 1 Mbit/s, when a link went silent or many circuits resumed at once. Uninvolved circuits lost P3 and P4 (`fault-partial.toml`) | Added p99 1,414 ms, gaps of 1.3 s | 28 and 40 ms, 0.5 s (2ce8411 and other scheduler changes) |
| An upload's resume request ranked as bulk because of the data behind it | 287 ms to the exit | 27 to 59 ms |
| A relay with a cut inbound path lost its exit links first. That emptied its guard link, and an empty link had no timeout, so no reset went out | Teardown 5,850 ms | Not seen again |
| A relay that woke from a pause dated its unread input as new, so it noticed late that the sender had failed meanwhile. It now asks the kernel when data last arrived | Teardown 5,068 ms | Not seen again |

The last two each appeared in one of eight seeds, and neither in any scripted scenario.
A pause during a cut delayed three of 2,177 teardowns to as much as 7.0 s; see [liveness](liveness.md).

## What still fails in random runs

We traced the P3 and P4 failures of three seeds of `fault-random.toml` exchange by exchange, and left the
checks as they are.

| Failure | Cause |
|---|---|
| Exchanges of 200 to 600 ms | The resumed stream's own backlog. Its application kept sending requests during the fault, and the answers together exceed a low-rate burst. They drain at a download's share, for longer than the 500 ms that the checker allows |
| Exchanges of 125 to 160 ms, against 70 ms when idle | Real delay for bystanders: a 10 Mbit/s relay's FIFO reaches 30 to 50 ms when several downloads resume on it at once |
| A download gap of 2.6 s | Its timing fits the server's retransmission backoff after a 7 s cut of the exit. The checker allows at most 4 s for that, because no link survives a longer cut, but this connection does |
