# K56: `finchway connect` aborted at a SOCKS reply, and discarded without end

**Found by** the records J15 and J16, and shown by an independent model's test.

**The reply.** `fast-socks5` has `unreachable!` for reply codes above 8, such as Tor's 0xF0. The command now reads the reply's head itself, as it already did for its outcome query.
The client of upstream proxies was proposed instead, but it takes no names, and its messages advise on `reachable_ports`.
Test: `connect::unknown_socks_reply_is_exit_status_1`.

**The discard.** After its program had left, the command discarded the download until the upload was delivered. With a server that never reads, that was 4.4 GiB in 30 s, through three relays.
It now stops reading after 16 MiB during which the upload has not advanced, and resets the stream if that lasts another 10 s. The pause spares a server that reads slowly, since a TCP window opens in large steps.
The case now ends after 70 MiB.

Test: `connect::destination_that_never_reads_is_reset_after_the_program_has_left`. Its first version also bounded the bytes that the server could write, and failed with the fix: after the reset, the exit goes on discarding them locally.

**Cost.** A server that writes over 16 MiB before it reads on loses the rest of a departed program's upload. The exit status is 1 either way.
