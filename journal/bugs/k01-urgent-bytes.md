# An urgent byte cut a download, hung a worker, or vanished (K1, K2)

**Found by** an independent model's test of streams under faults.

| How it showed | Where | Count |
|---|---|---|
| A download ended cleanly after 100,000 of 150,000 bytes | An exit without the privilege | 31 of 31 |
| A worker spun at 100% CPU, and its other streams stopped | The same | 5 of 5 runs |
| A reply lacked its first byte, and ended cleanly | Any exit | 227 of 6,000 |

## Cause

The code assumed that a peek returns all that `FIONREAD` has counted. Linux ends a peek at the urgent mark, also with `SO_OOBINLINE`, and only a read that has reached the mark gets past it.

An exit without the privilege narrows a window by retaining bytes, and so turns every read into a peek. If the mark lay right behind the retained bytes, nothing remained of the peek, and
`record_read` took that empty remainder for a result of 0. If it lay further on, the turn repeated the same short peek forever.

The third has another cause. `SO_OOBINLINE` was set when a worker got the socket. Until then, Linux skips an unread urgent byte when the next one arrives.

## Fix

The fix does not mention urgent data: **a peek that brings no new byte ends the retention.** The next call is then a read, and only the system call's own 0 is an end of file.
That also ends a loop which the test had only suspected, in a socket that holds more than one peek can return.

We then wrote the contract down at `SocketIo`, and checked each user against it:

| Rule | What broke it |
|---|---|
| Urgent bytes are inline from the start | Destinations' sockets, and the proxy's, which now inherit the option from their listener |
| No call blocks or raises a signal | `LinuxSocket` relied on `O_NONBLOCK`, which another holder of the socket can clear, and on an ignored SIGPIPE. It now passes `MSG_DONTWAIT` and `MSG_NOSIGNAL` |
| Only a result of 0 ends the input | `WouldBlock` from a failed socket did too. A socket that is lent to the window helper returns that, so a failed `shutdown` at that moment dropped all data before the server's reset: 100 of 3,000 bytes arrived |
| Any read may be short | `finish_reads` read once |

Links keep urgent data out of line. With the option, one urgent byte from a peer would leave unread bytes in its socket, which postpone the link's timeout.

## Tests

Each failed without its part of the fix, except the download with the privilege.

- `kernel_tests::socket_contract`: both positions of the mark with a FIN and with a reset, early urgent bytes, a blocking socket with empty and full buffers, and SIGPIPE.
- `short_read_tests`: the engine with reads that end every 700 to 100,000 bytes, in both privilege modes, and the lent socket.
- `downloads_with_urgent_bytes_keep_their_data_and_ending_with_the_privilege`, its counterpart without, and `the_proxy_reads_urgent_bytes_from_the_start_of_a_connection`.

The first two versions of the engine's test passed without the fix. Its servers had closed before their first turn, and then its buffers were too empty to retain anything.

The proxy's test first marked the request's last byte, and failed in one run of four. Probably Tokio takes the short read at the mark for an empty socket, and waits for the next event.
That can still delay a proxy request, or a plain HTTP one, that contains an urgent byte. It cannot affect a stream's data.

## Cost

One `setsockopt` per connection. A turn that meets a mark opens two first flights instead of a narrow window, which is charged when it arrives.
