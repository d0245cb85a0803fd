# Downloads for an application on another host use a quarter of the line

**Found by** an independent model's test of [the fix for slow uplinks](n-slow-client-uplink.md), which introduced it. **Open.**

**How it showed.** `socks_listen` was on the client's 5 Mbit/s interface. Two downloads got 104 and 168 kB/s in two runs, against 570 in one of the earlier daemon. Four runs with a separate interface did not show it.

**Cause**, from the code. The data for the application fills the uplink, but bypasses the pacer. So `InputLimit` takes the ACKs' rate for the line's capacity. Its limit removes the queue, which therefore never counts as another program's.

**Attempts.** None of its own. [The one for foreign queues](n-foreign-queue-limits-downloads.md) cannot help, since it needs 2 s without a queue.
Untried: count the bytes written to applications on other hosts as output. That overstates the capacity if they leave by another interface, as on a home router.
The limit stays, because without it chat took seconds behind a slow uplink.

**Test.** `downloads_for_a_remote_application_fill_the_shared_interface` is the expected failure. It models the limit alone.
