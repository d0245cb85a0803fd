# A client-wide bit let far ends link sessions

**Found by** an independent model's review. A [first repair](n-overload-bit-on-any-circuit.md) only narrowed when the bit was sent. No release had it.

**How it showed.** Extension 25, `DownlinkOverload`, told each far end whether the client's downlink had too many downloads. The bit was equal for all sessions and across `new-identity`, and a web page could switch it.

**Cause.** [The work on slow lines](../bounded-queues.md) fed one detector of the whole downlink into three decisions that a far end sees:

| Decision | What the far end learned |
|---|---|
| The message | The bit |
| A stall was reported 0.75 s later | The bit, from the time of a move that it had forced |
| A slow transfer stayed on a shared circuit while the line was full | Once a second, whether the line was full. The review had missed this one |

**Fix.** The detector, the extension and all three uses are gone. Placement now uses only the streams and the rate of one path, which has one far end.

**Test.** `far_end_gets_equal_messages_whether_or_not_other_sessions_fill_the_downlink` runs one session alone, and beside 30 that fill the downlink. It compares the messages that the exit gets, without their numbers, and the time to a stall.
Without the fix it failed on both: the message, and 1,388 ms against 88. The third decision has no test; its event no longer has the field.

Cost: `shared-jobs:separate` had gaps of 0.85 to 0.87 s. The removal alone returns it to 9.4 to 10.5 s (0.4.0: 6.3 to 9.4 s; two seeds each).
[Small first cells](../bounded-queues.md#small-cells-without-a-signal-from-the-client) regain a part of that: 1.0 to 4.5 s in seven runs, with a median of 2.1 s. The row stays open.
