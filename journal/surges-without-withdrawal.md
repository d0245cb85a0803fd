# Surges without withdrawn windows

This ends the withdrawals of [window leases](window-leases.md), and what remained of [split requests](bugs/n-surge-splits-request.md).

## Problem

In a surge, an exit with the privilege withdrew the window of a used connection, down to one segment. A server that answered at once and closed with unread input lost the rest.
Of 90 such replies of 14 kB among 270 downloads at 10 Mbit/s, 88 were cut. Data ranks above P4.

The rule for first requests had a fault of its own. [An answer that had begun](bugs/n-surge-stalls-running-download.md) got no turn until the other requests had left, for up to 9 s.

## No design keeps both promises

A request that advertises less than a first flight can lose a reply, and one that advertises it can bring 15.1 kB on the wire at once. Nothing tells the two kinds of server apart before the request has left.
So 250 simultaneous requests need 3.0 s of 10 Mbit/s before the last first byte, and P4 ends at 82 requests for that line.

| Option | Verdict |
|---|---|
| Withdraw only where plain TCP would overflow too | On paper: that depends on a FIFO whose depth the exit does not know, and plain TCP still delivers the first replies |
| Withdraw from servers that have read a whole request before | On paper: that proves nothing about the next one |
| Withdraw only large windows, down to 18 kB | It still splits the request, and cuts replies that a large congestion window would deliver |
| **Withdraw nothing** | Chosen. The alternative is the parent of "Never withdraw the window of a request" |

That deletes a flow state, the split write, the deadline with its three estimates, and the second kind of held request.
The small unlocked buffer that held a first answer to one flight now serves every request of a surge, at the size of the window that `tcpi_rcv_wnd` reports.
An upgrade hands that size over. It used to lock the small buffer, which could drop part of an answer (`an_upgrade_locks_no_buffer_that_a_surge_has_limited`).

## Turns during a surge

`request-surge:full` has 250 requests beside four running downloads at 10 Mbit/s. These are single runs in virtual time on the newest kernel.

| Rule | Last first byte | Longest pause after it | Running downloads |
|---|--:|--:|--:|
| No turn until the requests have left, as before | 5.1 s | 7.0 s | 1.0 s |
| No rule: late turns share 12% of the rate | 6.0 s | 2.6 s | 2.5 s |
| Late turns precede requests, up to 60% | Over 13 s | 1.1 s | 1.1 s |
| The surge's transfers queue for turns at 25% of the rate, and late turns get 40% | 11.0 s | 1.6 s | 0.75 s |
| At 18% | 8.4 s | 2.0 s | 0.97 s |
| **At 15%, and late turns get 35%** (another seed) | 8.1 s | 2.5 s | 1.04 s |

**We expected a least turn to cost 1.6 kB of the downlink, and it costs about 3.2.** The rest is link input, probably the receipts for its two cells. So the progress floor of 250 streams alone takes most of the line,
and whatever they get delays the last request. Passing both segments on together changed nothing. Where we listed the running downloads' longest gaps, they came after the surge, in the steady rounds of 254 transfers.

We did not pass on a first flight's bytes slowly to fill the pause. That would meet P4 by withholding data, and help no application.

| Requests | Last first byte | Longest pause after it | Running downloads |
|---|--:|--:|--:|
| 70 (six runs, three kernels) | 1.5 to 1.6 s | 0.55 to 0.57 s | 0.52 to 0.53 s |
| 70, without the privilege (two) | 2.6, 2.8 s | 0.61, 0.66 s | 0.52 s |
| 100 | 2.5 s | 0.80 s | 0.53 s |
| 250 over plain TCP from the exit's host | Over 13 s | 12.9 s | 8.0 s |

## Results

| | Before | After |
|---|--:|--:|
| Cut, of 90 replies among 270 downloads on used connections (real time) | 88 | 0 |
| Their last first byte | 0.6 s | 4.2 s |
| Cut, of 360 requested replies without downloads, both modes | 0 | 0 |
| `used-wake`, last first byte | 0.78 s | 7.7 s with the third rule; not run to its end with the last |
| `wake-all:symmetric-10`: last first byte; longest later pause | Over 6 s | 7.0 s; 0.6 and 1.4 s |
| `cold-wake`, longest gap | 0.63 to 0.72 s | 0.64 to 0.68 s |

**Cost.** P4 for the first bytes of used streams in a surge. With 250 requests, the last first byte also comes 3 s later than if begun answers got no turns.

**Tests.** `later_requests_among_downloads_each_admit_a_first_flight` was the expected failure. `answers_that_have_begun_in_a_surge_each_progress_every_second`,
`requests_of_a_surge_each_take_only_a_first_window_of_the_line` and the end-to-end `surge_of_later_requests_keeps_every_window_with_the_privilege` cover first and later requests alike.
