# A surge made a busy server reset requests

**Found by** an independent model's test of streams. 200 downloads started together from a server with a listen backlog of 16, at an exit with the privilege.
355 of 800 were reset after the proxy's success reply. Plain TCP lost none of 400.

## Cause

A withdrawn window reaches the server only in a segment that follows new data, so the request's first byte leaves alone. The server had answered with a SYN cookie and dropped the handshake's ACK, so it had no connection.
Only a segment at the first byte carries a valid cookie, and the server reset the second one.

The split had two more victims. A server that reads a request with one `recv` got a single byte in 3 of 301 downloads. And the withdrawn window cut the reply of a server that closed with unread input.

## Attempts

| Attempt | Result |
|---|---|
| Nagle's algorithm holds the rest until the first byte's ACK | 114 of 400 were still reset, probably because a tail loss probe sends unsent data whatever that algorithm says |
| A timer holds it (`0da4300c`) | None of 400 was reset. But the server that reads once then got a single byte in 289 of 301 downloads, so we removed it |
| A socket filter ignores the cookie server's reset until the first segment has been repeated | Not built. Linux 7.3 refuses `SO_ATTACH_FILTER` on a TCP socket without `CAP_NET_ADMIN`, so the helper's protocol would change. A stateful firewall would still see the reset, and the other two victims would remain |
| The whole request, and then a bare ACK with the smaller window | On paper: a cookie server resets that ACK too, and a prompt server answers before it |
| A small window in the handshake, which the request widens | [Tried earlier](../window-leases.md): it cuts greetings |
| **No withdrawal before a connection's first request** | Chosen |

Every segment behind the first draws the reset, and only such a segment can lower the window. The exit cannot see whether the server has used a cookie.

## Fix

A first request waits until the downlink has room for its answer, as without the privilege. In a surge of later requests, only those leave by the deadline. The rule that made first requests wait for the rest of their burst is deleted.

| Real time, one run each | Before | After |
|---|--:|--:|
| Reset by a server with a backlog of 16 (205 cookies sent in the run after) | 117 of 400 | 0 of 400 |
| First reads of one byte | 3 of 301 | 0 of 301 |

## Cost

**P4, for hundreds of simultaneous first requests.** Each answer takes 36 kB of the downlink before the next request may leave. Virtual time on Linux 6.12, one seed:

| Longest gap | Before | After |
|---|--:|--:|
| `surge` | 0.67 s | 3.7 s |
| `wake-all:symmetric-10` | About 1 s | Longer than the run measured; its answers need 9 s of the line |
| `used-wake` | 0.78 s | 0.78 s |

A TLS server's first answer is below a first flight, so such connections were rarely a surge before either.

**`cold-wake` has no such limit**, since its downlink is fast. But the guessed rate rose by a factor of e only every 0.4 s, and the last answer began after 1.47 s.

| Option | `cold-wake`, longest gap |
|---|--:|
| Held requests lease 1.25 or 1.5 times the guess | About 1.0 s, and a slow line would be overshot by as much |
| **A first flight that has met no queue returns its lease, while the line is unmeasured** | 0.81 to 0.87 s (6.1 and newest, servers 0 and 10 ms away) |

### One flight for each answer

Half of those 36 kB is a second flight, which the ACKs of the first release. We first thought that only a race could prevent that: a smaller buffer between the first two segments, which drops one if it is late.
But the buffer can shrink before the request if it stays unlocked, since Linux then enlarges it for the window that it has advertised. A lower clamp would not do, because recent kernels reset it at the first full segment.
In a surge, an exit with the privilege now does that for first requests, until the first read, or 0.25 s without any answer. [An earlier end](n-first-answer-limit-drops-segment.md) dropped a segment.

| | Split requests | Waiting, two flights | Waiting, one flight |
|---|--:|--:|--:|
| `surge`, longest gap on three kernels | 0.67 s | 3.7 to 3.8 s | 1.7 to 1.9 s |
| `cold-wake` | Below 1 s | 0.80 s | 0.65 to 0.68 s |
| `wake-all:symmetric-10` | About 1 s | Not measured to its end | Over 6 s |
| 45 replies of 14 kB from servers that close early, among 135 downloads at 10 Mbit/s, twice: cut | 89 of 90 | 0 | 0 |
| Their last first byte | 1.4 s | 8.6 s | 5.0 s |
| The same from a near server that thinks for up to 0.3 s | 88 of 90; 0.7 s | 0; 6.5 s | 0; 3.8 s |

The last three rows are single runs in real time. An upgrade before that read locks the small buffer, which could then drop a segment. We have not tested that.

## What remains

Nothing: [later requests](../surges-without-withdrawal.md) now keep their windows too.

## Tests

`a_surge_sends_a_connections_first_request_in_one_segment`, `first_requests_among_downloads_each_admit_a_first_flight`, and `surge_of_first_requests_keeps_every_window_with_the_privilege` on a real exit.
`first_requests_wait_for_room_while_later_ones_surge` covers the mix, `first_requests_of_a_surge_each_take_only_a_first_window_of_the_line` the single flight, and `first_requests_exceed_a_guessed_rate_only_while_their_answers_meet_no_queue` the returned leases.
Those of the split and the mix went with the withdrawals.
