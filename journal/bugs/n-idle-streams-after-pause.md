# A short pause moved every idle stream of a relay

**Found by** an independent model's test of [the new heartbeats](f46-late-teardowns.md). With 150 idle streams on a 5 Mbit/s relay, a pause of 2 s caused hundreds of moves, and chat took
seconds long after it. The old timers did the same; with the new ones, 0.6 s sufficed.

**Cause.** A stall notice makes both ends of every circuit probe. Each late probe counted as a stall, so its stream moved, although it had nothing to send. The moves filled the relay's uplink and made the next probes late.

**Fix.** Such a probe is a stall only once a message waits, and its round trip is no sample of a slowdown. An idle stream now moves when it is used, or at the teardown. The repeats of the probe are spread over a second.

| One run each, virtual time | Moves; slowest chat, with a pause of 0.6 s at the exit | With 2 s at the only middle |
|---|---|---|
| Before | 451; 1.2 s | 340; 3.9 s |
| No stall | 301; 0.8 s | 376; 3.4 s |
| No sample either | 4; 0.07 s | 8; 0.08 s |

We had expected the second row to be enough. The streams then moved for a slowdown instead.

**Test.** `probe_of_a_notice_stalls_a_circuit_only_once_a_message_waits` fails without the first part. `fault-idle-streams.toml` has the second column.

Eight circuits were still torn down in that scenario. They were [spares](f47-false-teardowns.md).
