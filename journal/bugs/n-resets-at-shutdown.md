# Six gaps in how complete transfers end

**Found by** a model that tested the [repair of resets behind a FIN](n-reset-after-fin.md). Netcat quits at `POLLERR` with status 0, so such a reset loses data silently.

| Symptom | Cause | Fix | Reproduction script, before and after |
|---|---|---|---|
| After the client's SIGTERM, `connect` exited 0 for an unacknowledged upload | The far end echoes the client's `completed`, which the client took for the far end's own | Once the socket has failed, `completed` counts only if no input is unacknowledged | 12 of 23, 0 |
| After the client's SIGTERM, a complete download ended in a reset | The echo of the client's reset counted as the server's abort | An echo sets no `needs_socket_reset` | 5 of 10, 0 |
| A stopped exit reset uploads whose FIN the server had acknowledged | The zero linger time stayed until the stream closed | It is off whenever a graceful close is due, at both ends | 5 of 5, 0 |
| SIGTERM cut off a response that the plain HTTP proxy held | The shutdown waited only for the data path | It waits up to 5 s for responses in progress | 4 of 16, 0 |
| An abort 20 s after a half-close never reached the server | Any such late reset counted as the answer to a keepalive probe | `tcpi_probes` shows whether a probe was outstanding; a reset does not clear it | Not seen, seen |
| A complete plain HTTP upload whose sender had closed ended in a reset | The proxy passed on the reset that its own probe drew | It makes the same test, and tells the data path that the close was orderly | 2 of 12, 0 |

**Tests**, in that order; each failed without its fix:
`client_that_shuts_down_reports_no_success_for_an_unacknowledged_upload`, `client_that_shuts_down_sends_no_reset_after_a_complete_download`,
`killed_node_resets_a_socket_with_its_end_of_file_only_if_input_is_lost`, `client_that_shuts_down_passes_on_the_response_that_it_holds`,
`server_gets_a_reset_after_a_complete_upload_only_if_the_application_has_aborted` (one more row), `upload_whose_proxy_reports_an_orderly_close_ends_without_a_reset`.
The last covers the data path; only the reproduction script has exercised the proxy's part.

**Wrong turns.** The probe count alone would have broken small plain HTTP uploads too: the proxy's reset of its internal socket answers no probe, and had passed only because it came 20 s after the FIN.
And a socket that moves to another worker gets its zero linger time again, so the cached value is restored first.

**Cost.** A peer that has its end of file learns of a killed node only at its next write, as over plain TCP. An acknowledgement can wait for 10 s, and a node
that stops meanwhile still resets a socket whose last bytes have in fact arrived. That was [fixed later](n-late-acknowledgement-resets.md).
