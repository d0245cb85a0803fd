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

The full-size run then gave 7,341 false warnings, although a client has only four circuits. Its logs named no cause. With 195 relays, the cold start
gave 375 reports that a guard did not list the middle yet: clients rebuild their spares as the list grows, and a guard's list can be older than
theirs. That lag grows with the network, from 1 s here to 32 s at full size.

| Option | Verdict |
|---|---|
| Ignore that report | A hostile guard would always send it |
| Require a success of the same middle through the other guard | In a large network, a client almost never tries a middle twice |
| **Ignore it for a middle that was first listed in this hour or the last** | A guard can steer away only from relays at the start of their weight ramp |
| **Require failures in four periods of 10 s** | Also covers a guard's own outage, which fails many middles at once. The warning takes at least 30 s |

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

### Where the capacity idles

The share is a product of three factors: what the routes of a run allow (the model above, on the recorded routes), how much of that
is on the wire, and the payload in it, relative to the 89.7% that the maximum flow assumes. Linux 6.12, virtual time:

| | Share | Routes | Use | Payload |
|---|---|---|---|---|
| `21d9a33`, five seeds | 69 to 79% | 82 to 92% | 85 to 92% | 95% |
| The same with `advertised_bandwidth`, one seed | 83% | 93% | 94% | 95% |
| `4d278c7`, two seeds | 65 and 68% | 78 and 79% | 87 and 92% | 94 to 95% |
| The same with `advertised_bandwidth` | 80 and 84% | 91 and 97% | 91 to 92% | 95% |
| `21d9a33` in real time, four seeds | 67 to 76% | 83 to 94% | 75 to 92% | 94 to 95% |
| `2913c40` in the same batch | 69 to 74% | 84 to 90% | 85 to 93% | 94 to 95% |

The payload factor is ACKs, credit and small cells, which the maximum flow leaves out. A saturated relay uses about 96% of its line. So perfect
routes would give 91%, and the target leaves 1% for chance. Most of the lost use is at guards and middles that their downlink limits: they ran at 70 to 91% of their lines, and exits at 90 to 98%. Position weights play no part, since each relay has one role.

We modelled moving a download within its path, which keeps its exit (30 draws, median routes factor):

| Rule | Equal weights | True weights |
|---|---|---|
| None | 85% | 95% |
| Try the standby once, and return if it is slower | 91% | 97% |
| The same three times | 93% | 96% |
| Move to the standby if its relays' weights have grown 1.5 times as much | 90% | 96% |
| Redraw among the two guards and three middles by that growth | 93% | 95% |
| Take the best of those six routes, if relays reported their fair share | 95% | 97% |

None reaches the target, and we built none. A trial moves every download in the common case, where the exit or the client's line is the
limit. Weights of equal relays change seconds apart, which would send all downloads to the first. A report would reveal a relay's load.

The runs did show wrong weights. Where the downlink limits a relay, its uplink never fills, and 3 Mbit/s middles claimed up to 385% of their line.
A claim is now capped at the saturated downlink's rate, but not below the peak rate, because peers can lower that estimate. Saturated relays then claimed
71 to 101% (two seeds). A download that has started gains nothing from it, and a downlink estimate that is too low now lowers the weight too: 4 of 120 relays claimed 39 to 69%.
