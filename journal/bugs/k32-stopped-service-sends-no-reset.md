# Downloads from a stopped service got no reset for 15 minutes

**Found by** a model's reading of `n-graceful-stop-sends-no-reset.md`, and shown by an independent model's test: 8 of 8 downloads behind 1 Mbit/s had no reset after 60 s. So had a visitor that was offline for 2 s.

**Cause.** The service queued one reset for each stream and closed its circuits 1 s later. A teardown overtakes queued cells. The visitor then saw what it sees in an outage, and waited.

| Option | Verdict |
|---|---|
| A sealed teardown with the reason `stopped`, as at an exit | Rejected on paper. No report crosses a gateway, and a teardown toward the far end has none. Guards, vanguards and gateways would all need an extension, and an offline visitor would still learn nothing |
| Wait for the confirmation of each reset | Taken as far as it goes, by [the shutdown of streams](k30-stopping-service-discards-transfers.md). It cannot cover a long queue or an outage |
| A descriptor without entries | Rejected. A visitor of 0.4 would take 30 s, instead of 3 s, to fail a request |
| A descriptor with a flag in its padding | Taken. It is signed, names the instance, and reaches a visitor that returns up to three hours later |

**Fix.** After its streams have ended, a service that has had a client uploads a *withdrawal*. A visitor that has lost its circuits fetches the descriptor anyway, and then resets the streams of that instance.

A store can replay any old withdrawal, so one ends only the streams of the instance that it names.
The service first fetches from each store, and replaces only its own descriptor. Otherwise a host that stops could hide its successor until that one's next check, for 10 minutes.

**Figures.** 0 of 8 downloads lack their reset, also with the visitor offline (one run each).

**Cost.** Two more circuits to each store at a stop, and up to 5 s if a store is silent. Stores learn the moment of a graceful stop, which they knew to 10 minutes before.
A visitor of 0.4 whose reset is still queued when the circuits close still waits.

**Test.** `visitor_that_was_offline_during_the_stop_gets_a_reset`.

## A stop across midnight

`visitor_that_was_offline_during_the_stop_gets_a_reset` failed once. Its service had started 19 s before the end of a testing network's day, and its stop of 25 s ended in the next one.
The first descriptor of that day was not due yet when the stop began, so there was none to replace, and the visitor asked only the new day's stores. The withdrawal now covers every day for which the service would upload, also at stores that hold nothing.
No test sets the time of day, so that one covers the case in about one run of 30.

Cost: in a day's last hours, the stores of two days get their withdrawals together, even if the later day had no descriptor.
