# An endpoint ignored `bandwidth_rate` toward a service on another host

Found by a model's test of the core.

**How it showed.** With a ceiling of 2 Mbit/s, an upload left the endpoint's interface at 46 to 159 Mbit/s.

**Cause and fix.** An endpoint never paced its service's sockets. With a ceiling, it now treats a `forward` that is not loopback as an exit treats a server. Without one nothing changes, so a
service in a container or on the LAN is not counted against the line.

**Test.** `exits::an_endpoints_bandwidth_rate_covers_uploads_to_another_address` fails without the fix. The script measures 1,906 kbit/s.

**Rest.** A ceiling that a reload adds does not reach the service's sockets that are open already.
