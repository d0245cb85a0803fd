# A library's service died with the client's handle, and still reported that it was published

**Found by** an independent model's test of the library. A program kept its `Service` and dropped its `ClientCore`. Visitors then failed, while the status said `is_published`.

**Cause.** Only streams kept a client alive. **Fix.** A service's task holds the client until its stop has ended, so dropping both handles also delivers the streams' data and the withdrawal.

**Test.** `bootstrapped_clients_publish_and_reach_a_service` now drops the hosting client's handle.

Cost: not measured.
