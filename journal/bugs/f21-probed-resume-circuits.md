# F21: probes kept unauthorized circuits open

Found by an independent model's test of the limits.

**How it showed.** A stranger filled an endpoint of `max_circuits = 20`, created resume circuits and probed each once a second. After 25 s, 129 were open
(1,161 if it kept creating them), and an authorized client's open failed.

**Cause.** After 3 s a resume attempt gave its lease back, and its circuit lingered for 3 s from the last *cell*, which a receipt renewed. Reading the code showed three
more ways to hold a circuit: withholding credit (a backlog skipped the check), a steady flow of opens (pending streams counted), and, against the
endpoint's 10 s, a steady flow of events (`timeout_at` polls its future first). Nothing limited a stranger's share of the ordinary circuits.

**Fix**, for exits and endpoints.
- A released circuit that has resumed nothing closes at once. Any other closes 3 s after it was first found empty, whatever it has sent or queued. It rejects new streams in the data path.
- The lease lasts until the circuit closes, so one per stream plus 128 is a true bound. Releasing it at the first resume would let one stream keep thousands.
- One peer gets 7/8 of the attempts under 3 s old. A share of *all* attempts would refuse an eighth of a mass resume through one middle for good.
- At an endpoint, a peer's circuits that are not yet authorized get the usual share of the free ones, and young resume attempts take no ordinary circuit's room.

**Tests.** `floods::probes_and_opens_keep_no_resume_attempt_open`, `endpoint::a_stranger_leaves_circuits_for_authorized_clients` and
`neither_receipts_nor_a_backlog_prolong_a_released_circuit_at_a_far_end`. Each fails without the fix.

**After.** 128 circuits for 2 s, 16 until 10 s, then none. With repeated creation the count is 128 after 25 s. The authorized open and resume succeed in both, and in the control.

**Cost.** If over 128 resumed circuits of a full node fail again, the rest wait for the old ones' teardown (not measured). Several addresses can still fill an endpoint.
