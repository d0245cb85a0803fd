# `connect` dropped a script's later output after a quick download

**Found by** our loops of the suite on overloaded cores: in one of six runs, `tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data` got a clean end but not the expected bytes for `connect ... && echo done`.

**Cause**, by reading; the test did not print the bytes. At the end of the download, `connect` shuts a shared socket down if its input is still open, because the application may be waiting for that end of file. It asked the upload thread, which may not have run yet.
Starting the [watchdog](n-connect-skipped-resets.md) first lets the whole download arrive before that thread starts, which makes this likelier.

**Fix.** It also asks the kernel whether the input's end of file has arrived (`POLLRDHUP`).

An independent model's test confirmed it on a busy core: 600 of 601 runs over TCP lost the output before (release build), and none of 882 over TCP and Unix sockets after (debug build).

**Test.** That test, which shows the race only by chance. We have no deterministic one.

**Cost.** An application that has finished sending gets the end of file when the script closes the socket, even if its upload is still blocked.

**A regression.** If that blocked upload then fails, the complete reply ends in a reset without the end of file before it (4 of 4 runs). The exit status is still 1.
The new branch skipped the shutdown that precedes that reset. The command now makes it when the upload fails: 5 of 5 runs end with an end of file, where a prototype had measured 5 resets before.
`complete_download_ends_cleanly_although_a_blocked_upload_that_has_ended_is_lost` fails without that.
