# F28: two colluding links lowered a node's downlink limit (partly fixed)

From [the ingress record](../ingress.md). The documents said that the limit stays at 80% of the highest input.

**How it showed.** It was far worse. While two liars are the only sources, their delay is unanimous, and each false queue lowers that floor too. In the downlink model of
50 Mbit/s the limit fell to 0.5% of the line, and stayed there after an honest peer had started.

**Fix.** A FIFO delays every source, and a queue per flow the fastest. So a source without delay, about as fast as two others with over 20 ms, disproves their queue.
While one does, a second floor grows by a factor of e per second (`ingress/disputed_delay.rs`). Below a quarter of the highest input, a source of any rate counts.

The honest peer offers 0.5 of the line, starts 5 s after the lies, and is measured from 15 to 30 s:

| Liars | Before | After |
|---|---|---|
| 0-100 ms each second | 0.002 | 0.500 |
| The same, ignoring their rate | 0.175 | 0.500 |
| 0-400 ms every 4 s | 0.001 | 0.500 |
| 0-18 ms each second | 0.152 | 0.152 |

**Failed attempts.** A witness in the present sample alone fixed only the second row: a starved peer sends so rarely that the liars are mostly unanimous, so a witness now lasts 0.5 s.
A floor capped at 1.25 times the input left the third row at 0.002, because the liars' own limits kept the input below the floor.

**Cost.** None seen in three seeds on Linux 6.12. Median added p99 in ms, before and after: `many-links` 13.0, 14.4; with `fq_codel` 23.9, 22.3; `distant-links` 47, 54;
`relay-downlink` 4.1, 5.0; `jitter` 2.1, 3.8. Goodput and the number of failed runs were no worse. Three seeds cannot exclude a few milliseconds.

**A lower threshold** of 10 ms passes the fourth row, but a real queue then counts as disputed: `the_queue_of_a_line_that_slows_tenfold_drains` fails. Liars would also just stay below any new threshold that is above
the delay to which the estimator reacts.

## The second repair: compare means

A short delay on two links is what the start of a real queue looks like, but only until the next sample of the third. So each link now has a mean delay and rate over a second (`ingress/unshared_delay.rs`).
If another link has 80% of its rate and an eighth of its mean delay, the estimator takes that link's delay in its place. The delayed link's own limit still applies. Input above the announced rate does not count.

The fraction of its offer that the honest peer gets, in the same model:

| Liars' delay | Before | After |
|---|--:|--:|
| 0-18 ms each second | 0.30 | 1.00 |
| The same, ignoring their rate | 0.37 | 1.00 |
| The same, for 40 s before the honest peer starts | 0.02 | 1.00 |
| 0-6 ms each second | 0.40 | 1.00 |
| 18 ms for 0.15 s, every 2 s | 0.80 | 1.00 |
| 0-18 ms, declaring new transfers to get larger shares | 0.07 | 0.07 |

With equal shares, it got 1.00 in all 144 combinations of twelve waveforms of 3 to 400 ms, six loads and two starting times.

**Failed attempts.** Giving the first repair the corrected samples let a delay of 400 ms hold the limit at 0.001 again.
Trusting a witness only while the limit is under 1.02, 1.05 or 1.1 times the highest input, which nobody can forge, left the first row at 0.45 to 0.51.

**Cost.** Median added p99 in ms before and after, in four seeds on Linux 6.12: `many-links` 12.1, 12.8; with `fq_codel` 17.9, 20.8; `many-clients` 3.4, 1.8; `relay-downlink` 6.7, 4.1. `distant-links` added 25 to 40 before and 20 to 34 after (ten seeds).
A peer that falsifies its heartbeats to show no delay is a false witness. In the model, one that offers 45 to 60% of a full line now causes queues of up to 0.9 s within its announced rate.
Before, it needed to ignore that rate for up to 0.8 s. With 35% of the line, the worst cases are 63 ms against 42.

## Liars with larger shares: no passive rule

Two networks give a node the same bytes and heartbeats at the same times:

| | Downlink | Peers A and B | Peer C |
|---|---|---|---|
| 1 | A FIFO of 50 Mbit/s | Hold their writes as a line of 5 Mbit/s would | Honest, and undelayed |
| 2 | 5 Mbit/s with a queue per flow | Honest, and delayed | Honest, and undelayed while it is slower than they are |

The limit must rise in the first, and must not in the second. No observation separates them while C's share is the smallest. Only giving C more than A and B would, and that overrides the
weights on every real line with fq_codel. Even then, a slow FIFO and a C that hides its delay look like the first network until C alone overfills the line. So no rule protects against both lies;
ours believes the faster side.

**Tests.** `two_peers_with_a_long_false_delay_slow_no_peer_that_starts_later` and `two_peers_with_a_short_false_delay_slow_no_peer_that_starts_later` fail without their repairs.

## The third repair: a trial of the largest share

| Cause | Fix |
|---|---|
| The honest link's share was too small for a witness | While two links have a delay without a witness, each undelayed link gets the largest link's weight (`ingress/share_trial.rs`). If it is then delayed too, it waits 30 s for its next trial |
| Refuted liars kept shares that their own limits did not let them use. The input stayed below the limit, which therefore never rose | A link claims no more than its own limit |
| A witness that hid its delay was believed against any queue | Against a mean delay of over 20 ms, it must receive 97% of its announced rate |

All figures of this table are from the downlink model; no real daemon has been made to lie.

| Cases | Before | After |
|---|--:|--:|
| 72 with larger shares (twelve waveforms, three loads, keeping or ignoring the rate): the honest peer gets 95% of its offer | 18 | 55 |
| Its least fraction in those | 0.01 | 0.49 |
| The same with equal shares | 0.42 | 0.91 |
| 75 with a hidden delay and equal shares (17 to 100 Mbit/s, 10 to 100 ms, two or four other links): p99 over 0.1 s | 46 | 1 |
| The longest p99 in those, s | 1.06 | 0.73, then 0.05 |

**Failed attempts.** The trial alone left the first waveform at 0.17, for the second cause. Requiring 93% of the announced rate at any delay cost an honest peer up to 19%, and requiring 90% left queues of 0.6 s. Believing no witness against a long delay left 0.6 s too.
Keeping a trial for as long as any two links are delayed helped in more cases, but left the least fraction at 0.49 without the third fix, and would suspend the weights beside links with jitter for good.

**Cost.** A peer with a small share that hides its delay now wins a trial too: beside six links with new transfers, the queue rose from 8 ms or less to up to 0.6 s, and to 0.75 s beside two. It could declare as large a share before.
Behind a queue per flow, two honest links with 10 ms of jitter fell from 33% of the line each to 24%, and its use from 98 to 94%.
On real daemons in virtual time, with Linux 6.1 and 6.12:

| Scenario | Runs before, after | Median added p99, ms | Mbit/s | Runs with a failed check |
|---|--:|--:|--:|--:|
| `many-links:fq_codel` | 18, 18 | -7, -11 | 8.4, 8.6 | 0, 0 |
| `distant-links` | 14, 16 | 30, 27 | 3.1, 3.1 | 0, 1 (59 ms) |
| `many-clients` | 4, 4 | 10, -2 | 7.6, 7.6 | 0, 0 |
| `relay-downlink` | 4, 4 | 0, -2 | 41, 41 | 2, 1 |

The idle p99 includes the daemons' start, which makes some of these negative. In two runs of `many-links` it was 180 and 229 ms, against at most 136 before; we did not trace that.

**Tests.** `two_peers_with_a_false_delay_and_larger_shares_slow_no_peer_that_starts_later` fails without the first fix. It and `a_peer_that_hides_its_delay_causes_no_long_queue` fail without the other two.

## Attempts with servers as witnesses

A server's delay is measured against its handshake, so a server can hide a queue. In the best attempt, servers refuted a link's delay only while its present and its mean delay were both under 20 ms.
Their rate as a witness was that of their mean bulk stream, because a queue per flow delays each stream by its own rate.

The model has no servers. For these figures, we merged some of its peers into one sample per worker, with their total rate and the lower quartile of their delays, as for servers.
That favours the attempt: real servers give a sample only after two refills in 30 ms, which a single distant server never does. No real daemon has been made to lie.

| The fraction of their offer that servers get | Before | After |
|---|--:|--:|
| One server, against 0-18 ms, 0-6 ms, and 18 ms for 0.15 s | 0.20, 0.63, 0.80 | 1.00, 1.00, 1.00 |
| The same, if the liars have larger shares | 0.58, 0.15, 0.77 | 1.00, 0.15, 1.00 |
| One server with 2 ms of jitter | 0.46, 0.54, 0.82 | 1.00, 0.54, 0.82 |
| Two servers, if the liars have larger shares | 0.28, 0.24, 0.42 | 0.99, 0.24, 0.42 |
| Eight servers | 1.00, 1.00, 1.00 | The same |
| Eight servers, if the liars have larger shares | 0.93, 0.53, 0.82 | The same |

**Three looser rules** let servers that hide their delay and offer 80% of a full line cause a long queue, where the p99 had been 4 ms:
a bound on the mean delay alone (0.8 s), the same with three or more servers together (0.49 s), and subtracting at most 20 ms (1.05 s).

**Cost.** With the best attempt, such servers caused a p99 of 20 ms. If they offer 1.5 times the line, it was 0.5 to 1 s, before and after. With honest servers it stayed at 4 ms or less, behind a FIFO and a queue per flow.
On real daemons in virtual time with Linux 6.12, before and after. The full line carries servers' input only in `distant-links` and `symmetric-uploads`.

| Scenario | Seeds | Median added p99, ms | Mbit/s | Runs with a failed check |
|---|--:|--:|--:|--:|
| `many-links:fq_codel` | 5 | 17, 17 | 8.3, 8.4 | 0, 1 (P5) |
| `distant-links` | 5 | 26, 31 | 3.0, 3.1 | 0, 0 |
| `relay-downlink` | 2 | 4.2, 4.2 | 40, 41 | 0, 0 |
| `symmetric-relay` | 2 | 15, 14 | 6.7, 6.7 | 0, 0 |
| `client-downlink` | 2 | 2.3, 2.2 | 17, 17 | 0, 0 |
| `symmetric-uploads` | 2 | 9.4, 11 | 9.2, 9.3 | 0, 0 |

We did not keep it, although `servers_refute_a_short_false_delay` passed once its servers' sample had a history. In `distant-links`, the added p99 was 23 to 45 ms before, and 27, 30, 31, 63 and 72 ms after.
Five seeds do not show that the attempt caused the two long ones, and we ran no more. It is the most promising start for a fix.

## Attempts for a witness with jitter

The liars report 0-18 ms. The last column counts honest networks with a p99 over 25 ms and over 50 ms, of 48 with a queue per flow: 10 or 50 Mbit/s, three or six links, up to 10 or 20 ms of jitter, and six seeds.

| The witness is judged by | Fraction of its offer with 4 ms of jitter: equal, larger shares | With 8 ms | Honest networks |
|---|--:|--:|--:|
| Its mean delay, as now | 0.91, 0.03 | 0.12, 0.03 | 1, 1 |
| Its mean delay, with a ratio of 2 instead of 8 | 1.00, 0.25 | 0.84, 0.03 | Not run |
| Its minimum in 0.1 s | 1.00, 0.93 | 0.29, 0.03 | Not run |
| Its minimum in 0.3 s, which fails `a_peer_that_hides_its_delay_causes_no_long_queue` | 0.98, 0.88 | 0.45, 0.10 | Not run |
| The regression of its delay on the second longest delay, over 2 s | 1.00, 1.00 | 1.00, 1.00 | 10, 4 |
| The same, without a trial share | 1.00, 0.03 | 1.00, 0.03 | 9, 5 |
| The same, without a trial, if the other delay has four times its variance instead of twice | 1.00, 0.03 | 1.00, 0.03 | 5, 2 |
| The regression with a trial, at 98% of the delayed link's rate instead of 80% | 1.00, 0.42 | 0.99, 1.00 | 9, 4 |
| The same at 100% | 1.00, 1.00 | 0.08, 0.08 | 4, 4 |
| The same at 110% | 1.00, 1.00 | 0.08, 0.08 | 2, 2 |

The regression passed the expected-failure test and all other ingress tests, and cost nothing behind a FIFO. We did not keep it. Every setting that helped at 8 ms lengthened honest queues per flow, to as much as 0.24 s.
Presumably a slightly slower link does not follow such a queue, although it is real. Liars could also choose 0-6 ms, against which the link with 8 ms got 0.39, or 0.15 beside larger shares.

## Open

We have not shown that any of these has no fix. The two networks above are alike only until the node lets C send more: the input then rises in the first and cannot in the second.
The same probe separates the false delays below from a real queue, if the honest source has more to send. But on an honest line it builds the queue that the limit must prevent, and we found no rule that pays little enough for it.

| Case | In the model | Why it stays | Expected failure |
|---|---|---|---|
| The honest source has jitter | Against 0-18 ms, a link gets all of its offer with 2 ms. With 4 ms it gets 0.91, or 0.03 beside larger shares, and with 8 ms at most 0.12. Against 0-6 ms and larger shares, 2 ms leave it 0.14 | It is no witness, and gets no trial. The attempts above failed | `two_peers_with_a_false_delay_slow_no_peer_with_jitter` |
| The honest sources are servers | They get 0.74 in the test, and as little as 0.14 above | They are no witness. The attempt above may lengthen honest queues, and helps little beside larger shares. A trial share for servers has not been tried | `servers_refute_a_short_false_delay` |
| A hidden delay beside larger shares | Up to 0.75 s | The trial that refutes two liars is the one that this peer wins | `a_peer_that_hides_its_delay_beside_new_transfers_causes_no_long_queue` |

We also saw a link with 2 to 8 ms of jitter get 0.29 of its offer without any false delay, beside two peers that kept declaring new transfers but sent only 20% of the line each. We did not trace that.

## Replaced

[One classifier](../bottleneck-classifier.md) has replaced all three repairs, and the three expected failures above now pass.
