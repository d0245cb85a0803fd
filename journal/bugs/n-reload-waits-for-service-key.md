# A reload on a stalled disk stopped the whole client

**Found by** an independent model's test of the operator's tools. A reload that added a service kept the proxy from accepting or moving streams until the disk answered, for 14 and 64 s.

**Cause.** The configuration was read on a thread of its own, but the services' keys were read and created on the runtime's only thread.

**Fix.** `Daemon::prepare_reload` loads them on that other thread.

**Test.** `client_serves_streams_while_a_reload_waits_for_the_key_of_a_new_service` fails without the fix. In the case, a new stream now waits 0.01 s.

**Cost.** None.

**A gap in this fix**, which an independent model's test of it found: after *any* error, the reload repeated the whole load on the runtime's thread, in case it had lacked a descriptor.
A disk that failed after 12 s thus stopped the proxy for another 12 s. An error of the disk is now final. `reload_does_not_repeat_a_failed_write_on_the_thread_that_serves_streams` is the test.
