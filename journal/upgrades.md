# Upgrades that keep streams

## Problem

Every release reset every session through every exit, and an endpoint also refused new sessions while it drained. In Tor's network, 11% of the exit weight had restarted within a day.
A stream already survives its circuit, so an upgrade has to keep only the far end's half of it and the server's socket.

## Options

| Option | Verdict |
|---|---|
| Drain for longer | An SSH session never ends by itself |
| systemd's descriptor store | Rejected on paper. Its copies of the sockets delay resets after a crash, hide the crash from monitor connections, and offer the same state twice |
| A second process, which gets the sockets over a Unix socket | Not built. Both processes would hold every socket for a while, and the service manager would have to follow the new process ID |
| Keep the links and circuits too | Rejected. A restored counter that is one step behind repeats a nonce, and all of the scheduler's state would become a stored format |
| **`execve` in the same process, with the state in an anonymous file** | Chosen. Only one program ever has the sockets, and a crash at any step closes them as any crash does |

## Where the code departs from the plan on paper

| Plan | Built | Why |
|---|---|---|
| Tear circuits down, and close the links first | The links stay until `execve` resets them | A client starts to resume one round trip after a teardown, and would reach the old program. After the reset, its new link waits in the listener's queue |
| Free each buffer once it is copied, and restore in place if `execve` fails | Saving changes nothing | A failure then needs no code: the workers continue, with their circuits. It costs a second copy of the buffers, and the default limit is 3/8 of the memory |
| Refuse streams that are still connecting | Hold new ones, wait 250 ms, and leave the tokens of the rest unused | A refusal by an endpoint is final. An unused token lets the client's repeated open connect |
| Truncate the file before any I/O | It is closed | Nothing else has its descriptor |
| Absolute times | Ages, and one reading of `CLOCK_MONOTONIC` | The engine has no clock |

**The format.** We first wrote postcard, as on the wire. But it numbers variants by position, so a new reset reason in a later release would silently turn one ending into another. CBOR names them.
Deriving `Serialize` on the live structs would have tied the format to every tuning field. Each has a small saved twin instead, and destructures itself exhaustively.

That destructuring did not reach far enough at first. The saved connection asked its buffer for the peeked bytes, and a change of the same hour began to leave further forwarded bytes in the socket.
It compiled, and would have sent those twice. We noticed it while reading that change; the buffer now has its own twin.

The history checker took a restored stream for a second delivery of its request. A `Restored` event now joins the two records, so the checker also compares the offsets across an upgrade.

## Results

| Measurement | Result |
|---|---|
| 50 upgrades of an exit and 50 of an endpoint, with 1 to 3 workers, under chat, transfers, slow readers, half-closed streams, pending resets and new requests | No reset, wrong byte or repeated request |
| The same for the exit, without the count of forwarded bytes | A wrong byte within five upgrades |
| The command, with 1,000 streams (debug build, loopback, a loaded host; four upgrades each) | 0.06 to 0.09 s |
| Longest exchange then: an exit with one circuit; an endpoint with 100 | 0.18 to 0.36 s; 0.47 to 0.63 s |
| `upgrade.toml`, an 80 ms path, two seeds in virtual time: largest excess of an exchange at the exit; at the endpoint | 0.66 and 0.69 s; 0.43 and 0.66 s |
| `upgrade.toml:thousand`, at the exit | 1.11 and 1.16 s while the new program had to measure its line; 0.37 and 0.38 s since relays save their rates |

The tests in `upgrades::retained_state` fail if the monitor connections or the closed tokens are left out.

Later tests found six ways in which an upgrade ended a healthy daemon ([K16](bugs/k16-upgrade-aborts-exit.md) to K21). After their fixes, 5,000 upgrades of exits and endpoints with one to four workers,
in two networks that started with 0.4.0, ended no daemon and no stream, and repeated none of 85,552 requests. The command's median was 0.07 s and its maximum 0.62 s, on four loaded cores.

## Draining without an alternative

SIGTERM to all middles at once blocked every open for 30 s: nobody could move, and each relay waited for its timeout. SIGKILL cost 1.5 s.

| Option | Verdict |
|---|---|
| Admit new circuits while draining, if the client has no other relay | Not built. It needs a new purpose, and those circuits end soon anyway |
| Stop once no circuit has left for a while | Rejected. It would also cut a quiet relay's drain short while a slow client is moving |
| **Stop once refusals have continued for 2 s while no circuit has left** | Chosen. Only a client without another relay keeps asking. A node with streams of its own still waits |
