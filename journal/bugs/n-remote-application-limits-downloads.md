# Downloads for an application on another host use a quarter of the line

**Found by** an independent model's test of [the fix for slow uplinks](n-slow-client-uplink.md), which introduced it. **Fixed.**

**How it showed.** `socks_listen` was on the client's 5 Mbit/s interface. Two downloads got 104 and 168 kB/s in two runs, against 570 in one of the earlier daemon. Four runs with a separate interface did not show it.

**Cause**, from the code. The data for the application fills the uplink, but bypasses the pacer. So `InputLimit` takes the ACKs' rate for the line's capacity. Its limit removes the queue, which therefore never counts as another program's.

**Fix.** While the uplink's samples are delayed, a write to an application on another host reads that socket's `TCP_INFO`. If its round trip is over 12 ms above its minimum, it shares the queue, and its bytes count as output.
Counting every remote application would overstate the capacity of a home router, whose applications use another interface.

The independent case then ran at 536 to 618 kB/s in three runs, one with a foreign upload, against 104 and 168.

**Cost.** Two system calls for each such write. The application's data queues in the shared line, as in 0.2.0.

**Test.** `downloads_for_a_remote_application_fill_the_shared_interface` was the expected failure. Its model now also reports the application's writes. Only the independent script covers the socket's side.
