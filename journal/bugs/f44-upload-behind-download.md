# F44: an upload stalled behind its own stream's download

**Found by** an independent model's test of traffic control. A stream downloads alone through a 20 Mbit/s guard, 20 other downloads
start, and the stream then uploads. The upload stopped for up to 10 s. `download-then-upload.toml` passed, because its download is 20 s old
and its bottleneck is the middle.

**Cause.** The upload's credit travels in the download's cells, which no relay can reorder. At the former rate each hop had queued 200 ms,
about 300 kB, and the download's new share was 35 kB/s. A relay already drained such a *surplus* first. Traces of every window showed four holes in that:

| Hole | Seen as |
|---|---|
| A flow had four expedited drains, whatever their size | The middle used all four within 0.5 s, one of them for 12 kB |
| A flow younger than 2 s had none | A surplus of 751 kB stayed, 0.4 s into a download |
| Only the slowest hop can drain quickly. The hop before it has no credit | The guard's queue was gone after 0.2 s. The middle's 217 kB then took 6 s |
| Even the usual queue of 12 kB per hop lasts a second at 25 kB/s | Gaps of 1.1 to 1.4 s with no surplus left |

**Fix.** Each drained byte earns one byte of surplus, for about 5 s, at any age. A relay whose surplus lacks credit sends the new frame `Surplus`. The next
hop grants it within that budget, and finds the surplus in its own queue. An end that receives bulk spreads its last 16 KiB of credit over about 10 s.

| Longest upload gap, s | Reproduction script, four trials | `young-duplex:uplink` | `:crowded` |
|---|---|---|---|
| `6cee33f` | 8.44, 1.36, 1.40, 1.44 | | |
| Before the fix | 7.86, 1.17, 1.64, 1.13 | 4.9, 4.7 | 3.6, 4.7 |
| The budget in bytes | 4.17, 1.15, 1.32, 1.20 | | |
| With `Surplus` | 2.42, 2.76, 5.71, 1.67 | 0.65, 0.98 | 2.4, 2.8 |
| With paced credit | 0.47, 0.40, 0.40, 0.32 | At most 0.58 in 40 runs of each | |

The script's control had at most 0.12. The last row's runs are seeds 41001 to 41020 on Linux 6.1 and 6.12.

**Wrong turns.**

- Our first scenario had symmetric lines. It failed once in three runs, because the guard's downlink limit usually kept the queue at the middle, which had credit.
- The third row is worse in real time than the second. We suspect that young flows used up the client's three drains; all 21 streams had one client.
- Removing that limit per client let one client with many young circuits pass its share: in `many-circuits`, others' fetches took 2.0 times their idle time. It is back, and a client in debt gets no drain for a young flow.
- A relay could add the announced bytes to its own surplus and pass the frame on. That would carry a number from an exit to a guard, so each hop announces only its own queue.

**Tests.** The two cases of `young-duplex.toml`, `sender_progresses_each_second_while_its_grant_is_delayed` and
`a_surplus_and_its_grant_never_exceed_the_recently_drained_bytes`. Each was seen to fail without its part of the fix.

**Cost.** A new frame, in link protocol 3. A peer that provokes surpluses can double a circuit's share. In one run each, others' fetches in `many-circuits` took 284 ms
instead of 219, and in `browsers-8` the slower page took 12.3 s instead of 11.4, with downloads at 5.2 Mbit/s against a target of 5.4.

**One gap of 1.5 s** was later seen in about 85 runs of `:crowded`, whose records were not kept. It did not recur in 200 runs (seeds 1 to 100, both kernels), whose longest gap was 0.57 s.
