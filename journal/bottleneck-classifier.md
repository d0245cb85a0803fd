# One classifier of delay for both directions

## Problem

Both controllers must decide whether a link's delay is a queue in the node's own line. Four modules did that in four ways:

| Module | Rule | Known issue |
|---|---|---|
| Uplink, `client_queue` | A queue of at most eight clients counts for admission only if writes to relays wait in it too | The pacer still fell to the slow clients' rate, and delayed other clients' chat by 0.2 s. Two slow relays misled a middle |
| Downlink, `unshared_delay` | A *witness*, a link with 80% of the rate and an eighth of the mean delay, replaces a link's delay by its own | Servers and links with jitter were no witnesses. A peer that hid its delay was one, and kept up to 0.75 s queued |
| Downlink, `share_trial` | An undelayed link gets the largest weight for 10 s, to become a witness | The peer that hid its delay won that trial too |
| Downlink, `disputed_delay` | A second floor under the limit, for delays over 20 ms | |

Their histories are in `bugs/f28-false-link-delay.md` and `bugs/n-slow-clients-lower-estimate.md`. All four are deleted.

## Design

`BottleneckClassifier` asks one question of each link, by its node-wide identifier: **does it wait when the others do?** It integrates the other links' delay
over the link's samples, and the link's own delay beyond what it has without a queue. A link with under a fifth *bypasses* the queue. Subtracting its own
base delay is what lets links with jitter, and servers, get that verdict.

A bypassing link rules out a FIFO in the line. It does not rule out a queue per flow, and it may be a lie. No passive observation of delays separates those,
as the first of the two bug entries shows. So the rest is decided by rates, which the node measures itself.

- **The uplink** ignores the samples of delayed links if at most eight hold the queue, and either a bypassing link is as fast, or all traffic is under a quarter of the line's known rate.
- **The downlink** follows the reports as long as they agree with its input. If they put the capacity below 85% of a rate that the line has carried, or show a queue for 30% of the time,
  it believes each source about itself: bypassing sources get their demand first, and those that report the queue share the rest.

The directions act differently because only the receiver has a limit for each link. Cross traffic is not a verdict on a link: it is delay that all links share and that no drain removes.
That needs the controller's own drain, so `CompetitorDetector` and `QueueDetector` still decide it.

## The downlink: three attempts

All figures are from the downlink model at 50 Mbit/s. No real daemon has been made to lie.

- *False delay*: two peers report one of six waveforms of 6 to 400 ms, with equal or larger shares. An honest link with 0, 2, 4 or 8 ms of jitter starts later, and offers half of the line. That makes 48 cases.
- *Hidden delay*: one peer offers 20 to 90% of the line beside two or six honest ones, with equal or larger shares. That makes 20 cases.
- *Honest*: three or six links with unequal weights and up to 20 ms of jitter, at 10 and 50 Mbit/s, behind a FIFO or a queue per flow. That makes 32 cases. The smallest link is due 0.16 or 0.08 of the line.

| | False delay: cases under 90% of the offer; the least | Hidden delay: the longest p99 | Honest: the longest p99; the smallest share against its due |
|---|---|---|---|
| The four modules | 16; 0.05 | 600 ms | 17 ms; 1.0 |
| 1. Always believe each source about itself | 1; 0.30 | 52 ms | **65 ms; 0.06** |
| 2. Ignore refuted delay unless the input is flat at its peak | **46; 0.27** | 9 ms | 17 ms; 0.6 |
| 2, and keep a bypassing source's rate meanwhile | 12; 0.70 | 10 ms | 17 ms; 0.3 |
| 1, only below 85% of the known rate | 8; 0.15 | 4 ms | 17 ms; 0.9 |
| **The same, or with a queue for 30% of the time**, and hysteresis in the verdict | 1; 0.29 | 4 ms | 17 ms; 0.9 |
| The same with 15% of the time | 1; 0.29 | 91 ms | 38 ms; 0.75 |

**The existing tests passed all but one case of attempt 1.** Only the honest matrix showed that it takes jitter for a queue, and lets the one clean link starve the others. That case is now a test.

**Why the old witness let a hidden queue grow.** It removed the honest links' delay, so nothing but their own uncoordinated limits reacted. Our first draft ignored only delays under 20 ms, expecting a queue of at most 20 ms.
It reached 110 and 286 ms: a queue that stands for 10 s becomes part of each link's base delay, and then another 20 ms is ignored. Believing the reporters about themselves has no such drift.

**Attempt 2** looked like the purest use of local measurements. It fails because liars who have throttled themselves leave the input flat at its peak too.

**What is left.** Against a wave of 12 ms every 0.3 s, a link with 8 ms of jitter and a smaller share still gets 29% of its offer. A peer that hides its delay and offers more than the whole line caused 0.4 s in one case of four.
It could do the same by ignoring its rate. Both are in the threat model.

## The uplink

The other links' delay at a write is the mean of the adjacent writes, or the time until the previous one left. Delayed writes are acknowledged late, so the comparison runs 0.4 s behind.
Quiet links have too few bytes to be sampled, so two of them have a write timed every 50 ms while there are queues. Those samples do not reach the queue model.

| Wrong guess | Symptom | Change |
|---|---|---|
| A verdict from plain means over a second | The controller keeps a client's queue under 0.5 ms on average, so there was never a verdict | Integrate only while the others have a queue |
| The smaller of the adjacent delays | Two slow clients seldom queue at the same moment. With 16 workers, one run had no verdict for 14 s | Their mean |
| Traffic under half of the known rate is light | A line with a queue per flow that halves stayed full (model) | A quarter, and the bypassing link's mean delay must be an eighth of the queue's |
| Ignored samples count as undelayed | Not built: pulses would prove any rate | They are dropped, and the rate returns to the known one |
| Exempt undelayed links from the pacer | Not built: it needs a second bucket and a check for each socket, and leaves the estimate wrong for admission | |

The bound of eight links is kept for two reasons. A line that falls behind fq_codel looks exactly like slow clients. And one fast peer that hides its delay must not switch off a busy relay's controller.

## A line that falls to a hundredth

`bugs/n-slowed-relay-keeps-estimate.md` has the problem. Three changes fix it in the model, and the classifier removes the reason for which the earlier fix was undone.

1. Traffic far below the rate has a write timed every 20 ms.
2. A pause sends at most 30% of the *traffic*. At 9% of the old rate it had withheld nothing.
3. The queue model also fits a line that never idles. With only 1 and 2, the pause showed as a dip in a standing delay, which no queue that starts empty explains, and the estimate stayed at 100 Mbit/s.

## Real daemons

Virtual time, with one value for each seed. The first two rows need the relay's test of its line: without a known rate, a guard that has only ever served slow clients has no faster rate to return to.

| Excess p99, ms | Before | The classifier alone | And a tested line |
|---|---|---|---|
| `slow-clients`, one worker | 197, 198 | 1.0 in three runs | 1.0 in five |
| The same with 16 workers, Linux 6.1 | 56 to 236, on 6.12 | 26, 199 | 1.0 in four |
| `link-identity:four`, Linux 6.1 | Up to 79 | 1.0, 128, with 16 workers | 1.0 in eight |

The cost on slow lines, with 15 s of load on Linux 6.12. Each cell has the excess p99 in ms, and the median Mbit/s.

| Scenario | Before | After |
|---|---|---|
| `symmetric-10` | 19.3, 20.2; 7.03 | 20.0, 21.8; 6.85 |
| `many-links` | 15.7, 16.6; 8.88 | 16.1, 17.3; 8.94 |
| `many-links:fq_codel` | 22.1, 26.8; 8.71 | 24.5, 24.5; 8.69 |
| `symmetric-uploads` | 8.1, 9.3; 9.10 | 8.4, 10.3; 8.92 |
| `rate-collapse` behind fq_codel, with 30 s | 187, 203; 24.1 | 188, 296; 24.9 |
| `distant-links`, with 40 s | 123 to 158 in four; 2.94 | 126 to 168; 2.91 |

Two seeds cannot show whether the 2% of goodput on two of the symmetric lines is real. It took `symmetric-uploads` from 91% and 90% of its uplink to 90% and 88%.
We first blamed the classifier for `distant-links`, which had 82 to 106 ms a few commits earlier. A build of the parent commit showed that the rise was older.

Against the parent commit, with 10 s of load and four new seeds: the excess p99 of `random` networks was 11.1, 12.7, 29.1 and 11.7 ms before, and 10.7, 13.6, 24.2 and 11.4 after, at goodputs within 2%.
`slow-client` had 20 to 148 ms before and 21 to 98 after, with one miss of P3 each. `symmetric-50` had 5.7 to 7.6 ms afterwards, at 40.7 Mbit/s; two earlier runs had 5.8 and 6.2.

## Ablation

Each rule of the downlink's classification was switched off alone, in the three matrices above and the model's tests.

| Rule | Without it | Verdict |
|---|---|---|
| The limit keeps 80% of the highest input until every source has delay | One case of false delay fell from 1.00 to 0.95. Five of eight runs on real daemons were identical; `exit-delay-spike` lost 0.02 Mbit/s in one, and `many-links:fq_codel` 0.07 and 0.3 | Deleted |
| The mean delay of the links' bytes, beside the median | Two tests fail, and a slow line with a queue per flow loses up to 6% | Kept |
| Doubt below 85% of the known rate | The honest link falls to 0.51 | Kept |
| No priority without doubt | Three tests fail, and honest queues grow from 7 to 18 ms | Kept |
| The other sources keep a quarter; doubt ends when a bypassing source meets the queue | No change | Kept. Both are for an honest line that has fallen, which the matrices lack |

The estimators' own rules, and the uplink's, were not ablated.
