# A graceful stop told clients nothing

**Found by** an independent model's stress test. A far end with five sessions got SIGTERM, and its address fell silent 0.1 s after its process had ended, as a container's does.
The servers had their resets at once. The applications had theirs after 55 s at an exit, and after 900 s at an endpoint. With the host still up it took 0.7 to 1.5 s.

**Cause.** At `shutdown_timeout` the daemon logged "resetting" and returned. Clients had to infer the stop from a closed port, as after a kill.

| Option | Verdict |
|---|---|
| A `Reset` for each stream, then a second's wait | Rejected on paper. It queues behind the circuit's data and needs credit, and the teardown at the end of the process discards it there. A slow download would hang as before |
| The client's own shutdown, which flushes and waits for confirmations | Rejected on paper. It adds up to 5 s and more to the timeout, and reports a reset by the server |
| A teardown with the reason `Stopped` | Taken. It passes every queue, the far end seals it, and it also arrives over a standby while the primary is stalled |

**Fix.** The far end tears down every circuit that ends there, every 100 ms for one second, if it still has streams. The client fails the streams of that circuit and its group if the report has the last position.
A request that has sent nothing goes to another exit as before.

**Figures.** With the same script and hops of 25 ms, all five applications had their resets 0.9 s before the process ended, at an exit and at an endpoint (one run each).

**The other half.** We first left the servers' resets to the end of the process, as before. An independent model's test removed the address at that very moment, and 98 of 102 servers' connections stayed open.
The far end now resets them with the first teardown, which also leaves time for the [check of a lost reset](f42-reset-dropped-by-cut.md).

**Tests.** `an_exit_resets_its_servers_before_its_process_ends`, `exit_that_stops_gracefully_resets_its_streams_although_its_address_falls_silent`, its twin for endpoints, and `only_the_far_ends_own_report_of_a_stop_resets_a_stream`.

**Cost.** A stop that hits its timeout takes 1 s longer. A client without any circuit at that moment still has only the evidence of a kill.

## One stream of a hundred missed the report

In 3 of 11 runs with 102 streams at an endpoint, one slow download got no reset and kept building resumes, although its client had the report from a hundred other circuits.
Why its own circuits carried none was not traced. A client that is between circuits during that second is enough, so the repair covers any cause: one report resets all streams of that process.

The report does not name the process, and a paused relay can delay it past a restart. So it covers only streams that had opened before its circuit was built, or more than 5 s earlier, after which the circuit would have been torn down.
`report_of_a_stop_resets_the_far_ends_earlier_streams_on_other_circuits` checks both sides of that line. Eleven further runs reset every stream.

A review pointed out that a link with a long queue can outlive 5 s. The rule of 5 s therefore no longer applies to a circuit that is stalled.
