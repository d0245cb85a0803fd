# When a stream ends

A review of the code found four cases in which a stream ended too late, too early or in the wrong way.

## An application that has left

`close` and `shutdown(SHUT_WR)` send the same FIN, so the client must keep a stream open after an end of
file. If the destination then neither sends nor closes, nothing ends the stream. Six such streams were
all still open after 100 s, each holding two descriptors and keeping its circuit open.

| Option | Result |
|---|---|
| A timeout after a half-close | Not built: it would reset a request whose answer takes longer |
| TCP keepalive on every stream socket | Not built: it would reset the idle session of a suspended peer |
| Keepalive from the end of file | Built first, and dropped unmeasured: an upload that still waits for a slow destination would be reset |
| Keepalive once the other end has acknowledged the end of file | Chosen. Five of five streams closed between 100 and 111 s |

The first probe, at 30 s, is still answered by the peer's kernel, which keeps a closed socket for 60 s.
The second follows 75 s later and gets a reset. Short streams end before the option is set.

## An open stream without an exit

"No exit allows the destination" was final for a resume as for a new stream. A stream to an endpoint was
therefore reset if, after a fault, the directory briefly listed exits but none that allowed the endpoint.
Now only a new stream fails at once; an open one waits for its resume window.

## A reset during the connect

`SO_LINGER` 0 was set when a socket joined the event loop. If the client had reset the stream while the exit
was connecting, the socket never joined, and the destination read a clean, empty stream. The option is now set
before the connect.

## A reset that is lost

The client used to send one `Reset` and forget the stream. If the circuit had failed, the exit kept the
destination's connection for the whole 60 s. If the stream was moving, the `Reset` could name an identifier that
the exit had not bound yet, and the stream stayed attached to the old circuit for as long as that lived.

| Option | Result |
|---|---|
| A new message that resets a stream by its token, sent by a task of its own | Not built: a second path for finding circuits, with its own retries |
| Assume delivery if the circuit outlives the reset by 5 s | Not built: the cell may wait longer behind bulk data |
| The far end echoes the `Reset`, and the client keeps the stream until then | Chosen (63a6de0). The ordinary resume does all the retrying |

The other direction needs no echo: a client that misses a reset resumes, and the remembered token answers.

## A socket that fails right after a resume

A resume repeats the last acknowledgement by starting from offset 0. If the socket then failed, nothing could
be confirmed, and offset 0 was sent with the pending credit. The peer takes a falling offset for a protocol
violation and closes the circuit under all its streams. The receiver now remembers its highest acknowledgement.

## Later cases

| Case | Rule |
|---|---|
| An application is killed before the proxy's reply, and its FIN reached the server as a clean, empty stream | An early end of file is held until the application's kernel has acknowledged the reply. A closed socket answers with a reset |
| 300 kB to a server that never reads, then a close: still open after 1,000 s | Keepalive also starts on a stream that has not moved for 20 s. Closed after 64 s; with 1.5 MB after 375 s, when the kernel gives up the orphaned socket |
| A fault loses the reply that precedes a server's reset | The far end too keeps the stream until its reset is echoed |
| A lost last acknowledgement kept a finished stream for the whole `resume_timeout` | A stream that has ended both ways, or failed, is kept for 60 s |
