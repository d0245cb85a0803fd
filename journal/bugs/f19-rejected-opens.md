# F19: rejected opens made other clients' opens fail

Found by an independent model's test of the limits, with two leads: the same at an exit, and a flood of epoch 0 evicting `completed` tokens.

**How it showed.** An unauthorized peer sent an endpoint 300,000 opens of epoch 1 a second. All 10 opens of a client with a round trip of 300 ms failed.
It takes 50,000 opens per round trip: one run of the release on busy cores reached 216,000 a second, and failed none. Both leads reproduced at an exit.

**Cause.** A far end must remember a closed token for as long as a copy of its open may arrive. Every stream above epoch 0 went into one table of 50,000,
connected or not. Forgetting one refused *every* open sent before it had closed. Streams of epoch 0 shared a second table with completed ones.

**The obvious fix is wrong.** Forgetting rejected tokens freely lets a request run twice: the client sends epoch 0 with data on a circuit that stalls, and
epoch 1 is rejected. It then runs the request at another exit, and the first copy arrives. The old code had this hole already for a *middle* epoch
(0 and 2 arrive, 1 is delayed), since only a stream's first epoch selected its table.

**Fix.**
- Streams that never connected have a table of their own, and displace nothing else.
- The token of an open above epoch 0 is kept for 120 s and never evicted: at most 512 per circuit, and per link as many as stay free of 50,000.
  Without room the far end still serves the open, but answers a rejection with `unknown_token`, after which the client does not retry elsewhere.
- A skipped epoch marks a connected stream's token as required.
- A required token that overflows its table goes into a Bloom filter, so that real connections cannot cause the same failure. A false match refuses an open;
  by calculation that is 0.8% of the delayed ones at 20,000 closes a second.

**Not built.** Limiting rejections per circuit alone, since circuits are cheap. Naming the earlier circuit in a repeated open would charge the token exactly, but changes the protocol.

**Tests.** In the relay's `floods`, at a real exit: `rejected_opens_fail_no_open_of_another_client`, `rejected_opens_displace_no_token_that_a_client_relies_on` and
`a_rejection_that_the_exit_cannot_remember_permits_no_retry_elsewhere`. Each fails without the fix. The filter's is `forgetting_a_required_token_rejects_only_its_older_claims`.

**After.** 0 of 10 opens fail at 311,000 rejections a second, and 0 of 10 in the control.

**Cost and rest.** Two more tables, and up to 8 MiB of filters. A peer with many links can fill the table of repeated opens; then an open that both moved and is
rejected ends in a reset, not its cause. 50,000 *connected* streams still displace a `completed` token, which turns a lost last acknowledgement into a reset.
