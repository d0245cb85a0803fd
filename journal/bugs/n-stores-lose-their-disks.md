# A running service was reported as not published after its stores had lost their disks

**Found by** the independent test of [the previous fix](n-restarted-stores-lose-descriptors.md): 13 of 224 requests were told "not published", while the service's `status` said "published".

**Cause.** Three assumptions, each wrong by itself.

1. The service took a confirmed upload for final, until its next revision after 60 to 90 minutes.
2. A store answered from whatever its disk held. With an empty disk that gave "not published". Reading the code showed two more wrong answers with an old disk:
   a previous instance's descriptor gave "not running", and a previous key list gave "this client has no key that it lists".
3. A client stopped at a majority of misses, without waiting for a store that took over 2 s. That store could be the one with the descriptor.

## How the service learns of a loss

| Option | Verdict |
|---|---|
| Keep a circuit open to each store, and upload when it closes | Not built. It repairs in seconds. But a store would see the moment at which the service's guard or vanguard fails, and could find them by flooding candidates. For a private service, no relay that knows its key can do that today |
| A value in the store's record that changes at each start | Not built. It reaches a service after up to 15 minutes, changes a record at every restart, and misses an eviction |
| A client uploads the descriptor that it has found to the stores that lacked it | Not built. It does not help if all have lost it, and keeps a stopped service's descriptor alive |
| Upload every few minutes | Not built. Every upload is a signature check and a write to the disk, and the service would not learn of the loss |
| **Fetch from each store at least every 10 minutes, at independent random times** | Chosen. The first miss makes the service upload to all stores again |

The previous entry rejected frequent contact because it "multiplies a service's exposure". That was wrong. The guards, vanguards and upload hops are fixed for hours or weeks, so a further circuit draws no relay.
And a hostile store could always make the service return every minute, by rejecting its upload. An honest store's traffic now shows to within 10 minutes, instead of 90, that a key's service still runs.

The cost is about 53 fetches an hour for eight stores, beside 6 uploads. By arithmetic, eight independent checks find a total loss after about a minute on average, and after 10 minutes at worst.

That was still longer than the 30 s for which a request waits. So every 15 to 20 s, the service now brings its next check forward, or its next retry if no store has the descriptor. A client asks again every 4 s, so a total loss delays a request instead of failing it.
Spreading the existing checks evenly would have cost nothing, but left gaps of 2 minutes. The periods of a testing network are shorter than that interval, so only `early_check_takes_the_earliest_confirmed_store_before_any_failed_one` covers it, and the 30 s are a calculation.

Cost: about 200 fetches an hour instead of 53. The stores together see a service's outage within 20 s; a hostile one could already do so within a minute.

## What a store answers meanwhile

A relay cannot tell an old disk from a current one, so it treats every start alike. For 15 minutes, its answer for a key without an accepted upload since the start is *provisional*.
By then every running service has checked it, with 5 minutes left for retries. The marker is one byte after the answer, which an earlier client does not read.

A client uses a provisional descriptor, so a rolling restart slows no lookup. It takes no provisional answer for evidence of a failure, and asks again for the 30 s of a request.
It then reports that the stores have just restarted. The price is that a name which really is unpublished takes those 30 s while at least half of its stores are that young.
A client also waits for every store before it says "not published", which takes 15 s instead of 2 if one is paused.

Two hosts with one key now notice each other within a check, instead of at the next revision.

**What remains.** A relay that loses its identity key too is another relay. If every store of a name leaves the list at once, their successors have no descriptor until the service has that list, which takes up to 15 minutes.

## Tests

`services_are_reached_without_a_wrong_error_after_all_stores_return_with_old_disks` covers the three wrong answers with real relays. With the previous stores and the new service, it got all three in two runs of three; in the third, the checks came first.
`answers_are_provisional_after_a_start_until_an_accepted_upload` and `provisional_answers_prove_no_failure_and_yield_to_a_current_descriptor` cover the store and the client. No test has a slow store as the only holder.
