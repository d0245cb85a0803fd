# A reset behind a complete transfer truncated it for netcat

**Found by** a model that tested the fixes of F1 to F14. With a closed sender and a reader 100 s behind, `nc` lost up to 1.1 MB and exited 0. A complete plain HTTP response ended in a reset.

**Cause.** Our keepalive drew a reset from the sender's expired socket, and we passed it on behind the FIN. We had checked that Linux still returns the data to `read`. But `nc` quits at `POLLERR`.

**Fix.** A far end does not probe a server after its FIN, and a reset that answers our own late FIN fails nothing. The client must probe, to release abandoned streams; it sends the reason
`completed` if the reset came at least 20 s after the FIN and no byte was refused. A socket that has its end of file and has lost no input is then closed gracefully, also after an exit's death.
An application's own abort is still passed on as a reset.

**Test.** `stream_finishes_although_the_socket_of_its_closed_server_has_expired` and `server_gets_a_reset_after_a_complete_upload_only_if_the_application_has_aborted`. Both failed before.

**Results.** netcat: 30 of 32 truncated before, 0 of 16 after. Plain HTTP: 15 of 21 resets before, 0 of 21 after.

The 20 s were later replaced by the kernel's probe count: see [the gaps in this fix](n-resets-at-shutdown.md).

**Cost.** Such a receiver notices the close at its second write, as with plain TCP.
