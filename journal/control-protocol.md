# Tor's control protocol

## Problem

OnionShare and the messengers that are built on Tor create their services through its control protocol, most of them with stem. Without it, each would need a port to our own commands.

## Decisions

We read what stem 1.8.1 and OnionShare 2.6 send, and built that much.

| Question | Options | Choice |
|---|---|---|
| What ends with `DEL_ONION`? | Drop the service, which resets its streams; or keep it until they end | The second. By its code, OnionShare deletes its service when it has written the last byte to its socket, while megabytes can still be under way. A deleted service has no ports, and the same key can add it again |
| How are new gateways limited? | Refuse the seventh service of an hour; start a service late, so that a short one costs nothing; or count relays | Count relays. OnionShare adds and deletes a service at every start to test for client keys, so the first would allow three shares an hour. After 24 new gateways, services choose among those, by the code that limits a client's third hops |
| `NEWNYM` at most once in 10 s? | Delay or ignore a second one; or apply each | Apply each. It only changes the isolation key of later streams, and a program that is told `OK` must not share a path with its earlier ones |
| Which store does `HS_DESC` name? | The real one, or `UNKNOWN` | `UNKNOWN`. stem only compares the two events |
| May a web page use a key from `ONION_CLIENT_AUTH_ADD`? | Yes, as in Tor; or no | No, as with `service-key` |

The server uses only the client library's public API.

## Results

stem adds public, private and detached services, and OnionShare shares a file of 16 MiB. We first took OnionShare's failure to exit afterwards for our bug, but Debian's version does the same with `--local-only`.
No test has a network with more than 24 gateways.
