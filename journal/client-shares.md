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
