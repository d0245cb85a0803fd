# A fair share for each client of a guard

## Problem

Fairness per circuit rewards opening circuits. One client with 50 loops of 2 MB on new circuits left four other clients 1.2 of 16.5 Mbit/s
(`segmented-download`). With 100 circuits of 256 kbit/s it filled the low-rate class, and left them only the floor. Only a guard knows which circuits belong together.

## Options

| Option | Verdict |
|---|---|
| Equal shares per client at all times | Not built. A page could never have more than its client's share, and 5 MB would take 10 s among four clients |
| Limit the total weight of the client's socket (`cd7fd7f`) | Others got 8.2 Mbit/s in `segmented-download`, but 2.5 in `many-circuits`: the client's requests leave on the link to the middle, and took a quarter of the uplink |
| **One budget for the client's flows, in both directions and on all workers** | Chosen |

A client may run 1.5 s of the uplink ahead of its share. Then one factor lowers the weights of all its flows, which keeps their order among
themselves. Its low-rate flows together have the same share, and are bulk beyond it.

## What we learned

Single real-time runs; the figure is the other clients' goodput, of which 6.6 Mbit/s is half an equal share.

| Change | Scenario | Before | After |
|---|---|--:|--:|
| The factor falls relative to the client's total weight, and not by fixed steps. Steps took 10 s to offset 100 new flows | `many-circuits` | 3.0 | 7.0 |
| Flows of a client in debt pause while the downlink is full | `segmented-download:symmetric` | 1.2 | 9.0 |

The first pair also includes a fix to the low-rate accounting. On a symmetric line the queue stands at the middle, which obeys the guard's announced rate, so
weights at the guard decide nothing. Pausing a flow withholds its credit. It is the only place where the scheduler leaves the uplink idle, and it ends when the downlink has room.

Expedited drains bypass the factor, and 100 circuits that each had their own allowance cut the others to 6.0 Mbit/s. With one allowance per client they have 7.5.

The limit is slow against a sudden start. Each of 100 new circuits has 32 KiB of credit, and on a symmetric line the other downloads stayed at the floor for 9 s.

## At a middle

A middle cannot tell clients apart. With the 20 Mbit/s line there (`slow-middle`, six runs), four other downloads get 0.27 Mbit/s together beside 100 low-rate
circuits, and 1.26 beside 50 segment loops. At a guard they get 9.2 and 9.7. A 50 KiB fetch still takes 281 and 190 ms, against 218 idle.

## The low-rate class

**Problem.** One client ran 50 circuits of 256 kbit/s over relays of 20 Mbit/s (`greedy-low-rate`). In cells and headers that is 94% of the guard's and middle's lines. Every hop saw a low-rate load over 70%,
and refused every other client's download and fetch: [the bug](bugs/n-one-client-blocks-admission.md). The share above did not help. It only reorders, so it acts once others have traffic, and they were never admitted.

The guard is the smaller part of the problem. The middle and the exit refuse too, and to them this client looks exactly like 50 clients, whom they must refuse. So the guard has to change what they see.

| Option | Verdict |
|---|---|
| Only the guard counts each client up to its share | Rejected on paper: the middle and exit still refuse |
| The guard refuses the client's further circuits | Not enough: all 50 are open before they send. Kept as a part of the fix |
| The guard slows the excess until the exit declares it bulk | Rejected on paper. Two hops' credit holds 2 s of such a circuit, so it would wait that long on an idle network, then drain as bulk and be low-rate again. About 85% of its bytes would still count at the exit |
| A mark in the *demand* field of upstream cells | Rejected on paper: a stream that only receives sends a cell every 48 KiB or 10 s |
| A fixed allowance per client, with a mark on the new circuits of those beyond it | Rejected on paper. It would also protect a small middle behind a large guard. But a web page can cause that much traffic under `isolation = "destination"`, and exits would then see the mark on all of that user's circuits |
| **The guard demotes the busiest circuits beyond a share of its own line, and tells the later hops in a frame** | Chosen. Nothing is slowed while the line has room, and only a client with a large part of its guard's traffic is marked, on its busy circuits |

The share is the rule of [circuit admission](admission.md#one-clients-share), `held <= 7 x free`, on 60% of the uplink. It needs no count of clients: one gets 52%, and any number together under 60%.

Three versions ran, in virtual time on Linux 6.12. The figures are the ranges of the other clients' results; the first two columns have two seeds, and the last two have three and shorter phases.

| Version | Downloads, Mbit/s: one greedy client | Two | One, short run | Chat's excess p99 beside 240 circuits of small messages, ms |
|---|--:|--:|--:|--:|
| Demotion alone | 5.0-7.9 | 1.3-1.6 | | |
| A demoted flow also gets the least weight | 5.4-8.1 | 2.8-3.3 | 4.3-4.6 | 338-550 |
| **And its recent bytes change class with it** | | | 2.0-2.5 | 6-100 |

Without the last change the rates lagged by their time constant, so a wave of flows was demoted together and returned together. In the scheduler's test the class then took 76% of the line for half a second.
That cost chat its latency, and helped downloads, probably because the client kept less than its share on average. P3 comes first. We had expected the weights alone to give downloads their share, but with equal lines much of the queue
stands at the middle, which divides by circuit.

Final figures, on seeds 21 to 23. The start commit refused or stalled downloads in all 12 runs of the four short cases that we ran with it, and in all 3 of the full scenario.

| Case | Failed streams | Chat's excess p99, ms | Fetch p99, ms | Downloads, Mbit/s |
|---|--:|--:|--:|--:|
| Full scenario | 0 | 7-10 | 158-171 | 5.3-7.5 |
| `short` | 0 | 9-19 | 152-171 | 2.1-5.0 |
| `fewer` | 0 | 9-14 | 155-168 | 0.6-4.7 |
| `four-workers` | 0 | 11-13 | 164-197 | 2.5-5.4 |
| `two-clients:uploads` | 0 | 6-8 | 148-157 | 4.1-5.0 |
| `five-clients` | 0 | 6-13 | 153-170 | 1.1-1.4 |
| `small-messages` | 0 | 6-11 | 184-322 | 0.9-1.1 |
| `fast-guard` | In all 3 runs | 10-14 | Refused | |

With the first version, one seed each, `cold-wake`, `repeated-wake`, `steady-streams`, `typing-burst`, `pushed-messages`, `fault-full-exit` and the three cases of `gradual-chat` failed the same checks as the start commit, if any.
With demotion switched on and off in one build, `many-circuits` gave 7.6-8.0 and 7.9-8.0 Mbit/s, and each missed its fetch target in one of three runs.
Chat's first exchange takes up to 1.5 s if it starts together with all the greedy streams. A seed that showed it with demotion showed it without too.

**Costs and limits.**

- The greedy client offers twice its share once downloads compete, so its own exchanges wait without bound. Before, they waited for up to 26 s behind each other, since they alone fill the line.
  In one run of `small-messages` with the first version, one of its circuits timed out behind that queue, and the stream resumed.
- One client can still fill a middle or exit that is smaller than its guard (`fast-guard`), or use many links, since each has its own share.
- Other clients' downloads can get much less than half an equal share, as [at a middle](#at-a-middle).
- Later hops learn of a demotion; see the threat model.
