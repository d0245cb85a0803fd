# A download that started in another program's queue stayed limited

**Found by** a test of ours that was expected to fail: another program fills the uplink for the first 2 s of a download, which then needs about 10 s to reach its rate.

**Cause.** The queue began with the download's ACKs, so the client limited its input. Only a queue that outlasted the halved output by 1.5 s counted as another program's. After a shorter one, the limit grew by 10% in 0.3 s.

**Fix.** A queue of the client's own drains steadily under the limit, or not at all. One whose delay had not fallen in its last interval, and that then ends, takes a first limit with it. If it returns within 2 s, the limit stays, as before.

**Not kept:** counting only the intervals at a halved output. It passes too, but a long queue of the client's own also needs several, and would fill the uplink a second time.

**Test.** `download_that_starts_in_another_programs_queue_recovers_soon`, now a regular test. It is a model; no scenario shows this case.

Cost: a wrong verdict fills the uplink once more.
