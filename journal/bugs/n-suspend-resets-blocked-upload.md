# A suspend reset a blocked upload

**Found by** reading [the fix for idle streams](n-keepalive-stays-on.md). A client probes the application of a blocked upload, and nine unanswered probes reset it after 2 minutes.

**Fix.** A closed socket answers with a reset, so a probe need never time out. Probing stops at the first unanswered one, and resumes with the host's next segment, such as its own window probe. The plain HTTP proxy does the same.
More retries were rejected on paper: Linux allows 127, and a longer interval also delays the probe that finds a closed socket.

**Test.** `client_probes_the_application_of_a_blocked_upload_only_while_its_host_answers`, on mock sockets. We did not run it without the fix, nor suspend a real host.

Cost: if the application's host is gone for good, or the one probe after its socket has expired is lost, the stream stays like an idle one. A half-closed stream is still probed until the timeout.
