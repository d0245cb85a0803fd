# `connect` dropped a script's later output after a quick download

**Found by** our loops of the suite on overloaded cores: in one of six runs, `tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data` got a clean end but not the expected bytes for `connect ... && echo done`.

**Cause**, by reading; the test did not print the bytes. At the end of the download, `connect` shuts a shared socket down if its input is still open, because the application may be waiting for that end of file. It asked the upload thread, which may not have run yet.
Starting the [watchdog](n-connect-skipped-resets.md) first lets the whole download arrive before that thread starts, which makes this likelier.

**Fix.** It also asks the kernel whether the input's end of file has arrived (`POLLRDHUP`).

**Test.** That test, which shows the race only by chance. We have no deterministic one.

**Cost.** An application that has finished sending gets the end of file when the script closes the socket, even if its upload is still blocked.
