# Streams without sockets

## The problem

The data path took only Linux TCP sockets, through a trait with 14 methods and 15 socket options. Anything else, such as a library's stream or
an exit's answer to a lookup, needed a loopback connection. That costs two descriptors and a listener that any local user can reach, and a library should open no port.

## Options

| Option | Result |
|---|---|
| Implement `SocketIo` for a buffer | Not built. It would have to invent `TCP_INFO`, buffer sizes and a descriptor, and the window logic would steer them |
| A Unix socket pair | Not built. It still takes two descriptors and two copies through the kernel, and it has no reset that can follow data |
| `StreamIo` as a supertrait of `SocketIo` | Not built. Links and the window logic would gain nothing, and every mock socket would change |
| A separate trait, with `TcpStreamIo` as an adapter | Chosen. Pacing and buffer sizing ask for the socket, and skip a stream without one |

## Events

The first sketch sent the readiness in a command. But commands follow a stream between workers and can overtake each other, so a stale readiness could arrive last, or
arrive before the far end's connection. `Wake` therefore carries nothing, and the engine polls the present state, also when it takes the connection over. A flag in the
pipe limits that to one queued command.

## Endings

An in-process stream ends as a TCP connection does, so that the [rules for endings](stream-ends.md) need no second version:

- Bytes in its buffer count as confirmed, because the reader still gets them after a reset.
- A drop is an end of file, unless data is unread. The first idea, that a drop breaks the stream at once, would have reset every far end that writes its answer and leaves before the client's end of file.
- A TCP client finds a closed application by keepalive, after about two minutes. Here it knows at the next timer, and then follows the path that the HTTP proxy already used.

The proxy's plain HTTP and the exit's lookups still use a loopback connection. The first needs a real socket's endings; the second has not been converted.
