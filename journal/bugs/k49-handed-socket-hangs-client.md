# K49: any local user could hang the client with one socket

**Found by** an independent model's test with hostile peers.

**Symptom.** A user passed a socket to the address of `finchway run`, and cleared `O_NONBLOCK` on a duplicate. All users' streams stopped. A message whose socket had `SO_LINGER` and unsent data also stopped `status`.

**Cause.** A passed descriptor shares its state with the sender, but the client used it on the threads that serve everybody. The close has more ways to block than the report names:

- the close of a rejected descriptor, or of an accepted one, for which the sender can set `SO_LINGER` at any time;
- a `recvmsg`, since the kernel closes surplus descriptors within it, also on the socket of a UDP flow;
- the close of a Unix socket that has such a descriptor in its queue;
- the close of a FUSE file.

**Fix.** Workers pass `MSG_DONTWAIT`. Everything else that touches a user's descriptors runs on a thread of that user, so a blocked call stops only its author's runs.
A worker that holds the last reference returns the socket to that thread. The client's own tasks stay on its runtime, whichever thread has caused them.

| Rejected | Why |
|---|---|
| Accepting only trusted users | The packaged client has a user of its own, and serves all others |
| Clearing `SO_LINGER` before each close | The sender can set it again in between, and queued descriptors are out of reach |
| One thread for all closes | One blocked close would keep every other user's sockets open |

**What remains.** By the kernel's code, a sender that faults in a page of its own FUSE server within a `send` holds the socket's lock, for which a worker would wait. That was not tried.
It would need a protocol in which the client accepts from the run's listener, so that no connection is ever shared.

**Tests.** Three in `handover`, whose names end in `stops_no_other_stream`.

**Cost.** One thread and four descriptors for each user who is using `finchway run`. At its descriptor limit, the client lets a new run wait instead of closing its connection.

**A regression,** found by an independent model's test of the fix. The threads never ended, so 241 user IDs used up a limit of 1,024 descriptors for good.
A thread now ends once it has no task and no worker holds one of its sockets. Test: `handover::thread_of_a_user_ends_after_its_last_stream`.
