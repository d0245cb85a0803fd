# A request without data failed at a killed exit, although others worked

**Found by** an independent model's test of the clients. The guard of a path's idle circuit is paused, and its exit is killed. 8 of 8 requests that started 0.2 s later got 503 after 2.5 s.

**Cause.** Builds through the other guard had proved the exit's stop before the circuit's teardown arrived. The pool handled the teardown before the stream's detachment, and failed any attached stream of a stopped exit.

**Fix.** The stop fails only a stream that has opened or sent data. Any other is detached, and goes to another exit.

**Test.** `request_without_data_leaves_an_exit_that_stopped_before_its_circuit_closed` fails without it. The script's 8 requests now succeed, after the teardown's 2.5 s.
