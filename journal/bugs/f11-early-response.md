# F11: an early response to a plain HTTP upload was lost

Found by an independent model's test of the clients and connectors.

**How it showed.** For 7 of 50 uploads of 20 MB, curl got no 413. A program that writes its whole body first lost the proxy's own 502 too.

**Cause.** A write error on the internal socket won over the response that was waiting in it. And the application's socket was closed with
unread input, so the application's next write failed before it had read.

**Fix.** A failed write to the server ends nothing: the rest of the request is discarded, and the download alone decides the result. After a complete
response, the application may go on writing for 30 s from when its TCP has that response. Then, or at the request's end, it gets a reset, because
its upload did not arrive. A server that responds early and keeps reading gets the whole body.

**Tests.** `plain_http::early_response_reaches_an_application_that_reads_after_its_upload` fails on the old code.
`upload_continues_after_a_complete_early_response` passes on both: from hyper's source we had wrongly expected it to fail.

**After.** 0 of 500 in ten runs of the reproduction script.

**Cost.** `100 Continue` now comes from the server, not from the proxy, so a rejected upload is not sent at all. If a server ignores `Expect`,
curl waits its 1 s, as without a proxy.
