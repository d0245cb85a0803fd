# A client reset an idle stream whose application's host slept

**Found by** an independent model's test of streams. An upload from another host blocked for 50 s and completed. When that host was later unreachable for 135 s, the idle stream was reset.

**Cause.** A client probes the application of a blocked upload, which may have closed its socket. Nothing turned the probes off again.

**Fix.** The keepalive follows its condition in both directions. A host that sleeps while its upload is blocked is still taken for gone.

**Test.** `client_stops_probing_its_application_once_a_blocked_upload_has_drained`.

Cost: not measured.
