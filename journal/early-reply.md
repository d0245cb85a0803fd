# Round trips to the first byte

## Method

`testnet up` ran in a network namespace in which a TUN device delayed each packet between two nodes, or to the server, by 10 ms. A round trip to the server is thus 20 ms directly, and 80 ms through three relays.
Each figure is the wall time of one real `curl` or `finchway connect`, on three cores of a busy host, and includes about 20 ms for the process. Every byte was compared.

## Where the time went

Medians of five runs at `3a9a0cc3`, in ms. The limit counts only round trips: the exit's TCP handshake with the server (20 ms), the open, and the request.

| 1 kB through | Time | Limit | Waits for |
|---|--:|--:|---|
| No proxy | 64 | 40 | |
| SOCKS, with new credentials; `CONNECT` | 193, 187; 198 | 160 | The success reply, before curl sends its request |
| Plain HTTP | 124 | 100 | |
| `run` | 159 | 100 | Its namespaces and a second process |
| `connect`, request and response | 181 | 160 | As SOCKS |
| `connect`, from a server that speaks first and closes | **312** (199 to 397, 20 runs) | 160 | A timer at the exit |

## The early reply

The data path could already reply early, for `finchway run` and hidden services. `early_socks_reply` applies that to SOCKS and `CONNECT`: they took 126 to 144 ms, level with plain HTTP, instead of 187.

It is off by default, for two reasons. An application gets a reset instead of a cause, so it cannot tell a request that is safe to repeat from one that has run.
And a request with data may not try another exit once the first has gone silent. An exit's explicit rejection still leads to the next one, because it says that no byte was passed on.

`finchway connect` is exempt. It prints the cause, and must not consume standard input before the open has succeeded, since a script may try another route with it.

## The exit status of `connect`

`connect` exits only when the server's TCP has acknowledged the end of file. The exit wrote that FIN, found it unacknowledged, and looked again at the stream's next maintenance visit, up to 200 ms later.
Linux raises an event on the socket when the acknowledgement arrives, and the exit now acts on it. That gave 185 ms (178 to 214, seven runs).

Through Tor, the same exchange took 130 ms, because a SOCKS client exits at the server's end of file. The remaining round trip is the price of an exit status that covers the upload, and we keep it.

## All interfaces afterwards

Medians of three runs of a development build, in ms, without the early reply. The library's example starts a client for each request, and so also connects to a guard and builds a circuit.

| | No proxy | SOCKS | `CONNECT` | Plain HTTP | `connect` | `run` | Library |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 kB down | 58 | 184 | 185 | 122 | 186 | 148 | 435 |
| 3.1 MB down | 198 | 442 | 426 | 370 | 442 | 422 | 702 |
| 27 MB down | 495 | 1,196 | 1,130 | 1,399 | 1,201 | 1,362 | 1,594 |
| 3.1 MB up | 236 | 497 | 517 | 536 | 544 | 580 | |
| 27 MB up | 728 | 1,568 | 1,386 | 1,928 | 1,368 | 1,634 | |

No interface stands out beyond the noise, which reached 60% for the large sizes. Three single runs of 3.1 MB took over 1 s, and were not traced.

## A wrong lead

Downloads of 27 MB first took 5.5 to 7 s through every interface, and uploads 1.1 s. An exit does not size the windows of a server on loopback, and the method had put 20 ms before such a server.
With the server at another address, they took 1.2 to 1.5 s.
