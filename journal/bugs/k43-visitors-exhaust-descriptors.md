# Visitors used up the host's file descriptors

**Found by** an independent model's test of limits. A host with a limit of 1,024 descriptors had 60 streams of its own and 1,000 visitors. Its proxy then answered no request, and it could not reconnect to a restarted guard.

**Cause.** The budget of descriptors belonged to the proxy. A service's sockets took no permit from it, and so used the reserve for links and error replies.

**Fix.** The budget moved into the client's crate, and each stream of a service takes a permit. With that alone, visitors could still make the proxy refuse every request, so all services together get three quarters.
That enters the same limit as memory does, so the shares of circuits and the release of detached streams apply to it.

**Cost.** With 1,024 descriptors a node's services have 726 streams. The packaged limit is 262,144.

**Test.** `visitors_of_a_service_leave_descriptors_for_its_hosts_proxy`.
