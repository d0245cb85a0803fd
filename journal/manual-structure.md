# The manual's structure, and which known issues are not bugs

## The problem

Two model-run reviews read the documentation of 0.3.0 as newcomers. Known issues were 2,298 of the README's 2,844 words, in 54 rows that used undefined terms, and they came before the links to the docs.
No page showed how to set up a client, nothing said that onion services and bridges are missing, and the README's `curl` example failed, because it named no server to start. The design pages transcribed
tuning constants, so each idea was hidden in a list of exceptions.

## Options

| Option | Verdict |
|---|---|
| Directories for guides, design and reference | Rejected. The package, the systemd unit, tests and about twenty comments name pages by path, and the README's table gives the same grouping |
| Delete every number from the design pages | Rejected. Users meet some of them: how long a stream survives, when a guard is replaced |
| Keep values that users can observe on reference pages, and leave the controllers' gains and thresholds to the code | Chosen. `timeouts.md` is new for this |
| Generate the configuration and metrics pages | Not built. A test already checks that every key is documented, and each metric has a `HELP` line |

A first draft of the client guide started a web server in the background and ran `curl` on the next line. Run as printed, the first attempt got "connection refused", because the server was not yet listening. It now retries.

## Rows that moved to the inherent limits

A row is a bug only if some relay could do better. Each argument was checked again on 0.3.0, on loopback, five runs each unless stated.

| Row | Check | Result |
|---|---|---|
| A reset follows a complete transfer | Kill the next process while it has two unread bytes | A plain server, `socat` and `ssh -L` each gave a reset after the end of file, 5 of 5. A node cannot withhold that reset without claiming the delivery of unacknowledged bytes |
| A server misses a lost reset | Drop the RST of a plain TCP connection | The server learned nothing within 3 s, 5 of 5 |
| A shared output socket ends cleanly | A failed open; a killed wrapper | `nc`, `socat` and `ssh -W` ended cleanly in all 30 runs, and `finchway connect` in 9 of 10. After a server's reset, only `finchway connect` reset the socket |
| A slow reader blocks its server | The longest blocked write at 40 and 20 kB/s, one run | Plain TCP 8 and 16 s, Finchway 5 and 13, `socat` 16 and 30, `ssh -L` 40 and 84 |
| Four exits block a port | By reading [the proof](bugs/n-path-repeats-failed-exits.md) | Holds: the exits receive the same packets from a firewall and from a hostile destination |
| A long partition unlists relays | By reading [the proof](bugs/f36-partitioned-authority.md) | Holds, and the list is correct for every node that can download it |

The slow reader's argument is the weakest. Its control has free memory, while the row concerned an exit without it, which is slower than plain TCP (over 60 s against 48 s). That part has no fix only because bounded memory cannot read
ahead for everybody, so the limit states it. One block of 101 s with free memory was never reproduced, and remains unexplained.

The row for relays that fail every second or two was listed as a wrong answer. Its refusals are true when they are given, and plain TCP would wait out each fault, so it moved to the stalls and remains an open bug.

## Known issues by situation

The page later had about 60 rows under the five promises, each a symptom and its conditions. A bug that breaks several promises had several rows or an arbitrary one, one row was there twice, and no row had a name.
It is now grouped by the situation that a reader can recognize, such as a slow client or a failing relay. Each row names its bug and its promises. A script compared the numbers and test names before and after, so that merging lost none.
