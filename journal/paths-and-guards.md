# Paths and guards

## The problem

Version 0.1.0 drew a new route for each host and port, and each stream ran its own retry loop. A page with 50 subdomains
made 70 circuits through 20 of 20 middles. A middle could walk the client through 12 guards in 5 s, because a report that
nobody had authenticated counted against the guard. A 12 s local outage dialed all 12. All 12 guards also aged from the
day of the draw, so each successor was nearly expired, and the guard in use changed about 26 times a year.

## One state machine instead of a task per stream

Standbys need decisions about all streams of a circuit at once, which the old leases, build locks and cancellation tokens
could not express. `policy` and `pool` are now free of I/O, and `driver` has one task per link, circuit and stream that only
reports. A model network runs 8 hours of outage or 10 years of guard rotation in about a second. Its random test found
that a stream which joined an existing group was never attached, in 3 of 25 runs. The draws use the thread's generator,
so a seed fixes the faults but not the routes.

## One path, several exits

A first sketch gave a port that the exit rejects a second path. A page could then request middles at will. Now an isolation
key has one set of three middles and a list of exits, so nothing that a destination does draws a middle.

A limit on new paths would have delayed any program that uses fresh credentials for each request. The limit is on new
*middles* instead: beyond it, paths reuse recent ones. 1,000 paths at once reach at most 100 of 250 middles, and none waits.

Remembering an exit's missing resolver opened an attack: a name server that fails for the current exit and answers the
next one walks a path from exit to exit. So the memory is ignored once three of a path's exits lack the same service.

## Guards down, or the network?

| Option | Verdict |
|---|---|
| Dial the next guard at once (0.1.0) | A local outage shows the network all 12 |
| Wait 15 s first | Not built: streams freeze that long when both guards really fail, and every longer outage still dials a third |
| **Complete a TLS handshake with an authority first** | All clients have the same authorities, and a captive portal cannot fake the handshake |

At first a refused connection also counted as proof of a working network. A firewall that rejects, as a VPN's kill switch
does, then drew a third guard after 3 s. If the authorities are down as well, the substitute now takes 15 s.

Guards age by the directory's time. A test network on one machine shares a wrong clock with its authorities, so the two
guards that expired last are kept, and return if that time goes back.

## The warning for a selective guard

Tor's threshold of 30% alone gave 62 false warnings in a run of 100 relays with machine outages: dead middles fail through
every guard. The guard must now also fail six times as often as the others, and failures after the latest success do not
count. Results are kept per middle, because one dead middle ends a thousand circuits. With 6,000 clients and no machine outage, 7 false
warnings remained. An overdue handshake counted as a failure, and its build was cancelled once a racing build won, so no success
corrected that. In the model, a guard that needs 1 s for 14 of 20 middles got the warning. The large run's logs do not prove this cause.

Ignoring overdue handshakes would hide a guard that drops them silently. The losing build therefore runs until the middle's handshake
ends, and only that result counts. A guard that steers by delay alone now gets no warning.

## Using unequal relays

`unequal-relays` has 30 relays of 3, 7 and 15 Mbit/s, and a maximum flow of 62.8 Mbit/s of payload. A max-min fair flow model
(40 draws, median share of the maximum flow) shows what path choice alone allows:

| Clients, downloads | Equal weights | Then guard and middle redrawn by true weight | Then moves to unsaturated routes | True weights |
|---|---|---|---|---|
| 10, 100 | 74% | 76% | 79% | 84% |
| 40, 240 | 84% | 92% | 93% | 95% |
| 100, 600 | 94% | 97% | 97% | 99% |
| 40, 240, rates of 2 to 40 | 67% | 88% | 81% | 96% |

Preferring a path's first middle, or the heavier guard, changed the last column by 1.5 points at most. Neither rebalancing was
built: they help only a download that outlives the first minutes of a new network.

| Measured, with `advertised_bandwidth` | Mbit/s |
|---|---|
| Guards need half the median weight, which left 17% of their capacity unused; downloads moved needlessly (one seed) | 39.3 |
| The threshold excludes at most 4% of the weight, and those moves are gone (one seed) | 46.4 |
| With the rate controllers of cc47d52 (four seeds) | 52.2 (47.0 to 53.8) |
| The same without `advertised_bandwidth`: a new relay does not know its rate | 44.9 (38.7 to 48.0) |

That is 83% and 71%, against a target of 90%. In the second run, circuits were spread nearly in proportion to the rates, and most
uplink estimates were 80 to 95% of their lines.
