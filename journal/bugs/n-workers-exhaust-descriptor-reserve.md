# Worker threads used up the descriptor reserve

**Found by** an independent model's test of the clients. With 24 workers and a full limit of 1,024, requests got no reply, and 960 streams stalled for 33 to over 70 s after a guard's restart.

**Cause.** The reserve was a constant 48, and each worker has two descriptors, or three with a history file. Relays and endpoints used the same constant.

**Fix.** Each worker after the first adds three to the reserve. In the script, all 899 streams resume, and the guard is reachable after 2.3 s.

**Tests.** `worker_threads_leave_the_descriptor_reserve_free` and `relay_admits_no_more_connections_than_its_worker_threads_leave_descriptors`. **Cost.** Up to 189 fewer connections.
