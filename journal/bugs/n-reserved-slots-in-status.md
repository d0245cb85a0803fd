# A nearly empty relay refused circuits, and `status` gave no reason

Found by a model's test of the core.

**How it showed.** After its middle had crashed, a guard with 2 to 6 of 30 circuits refused 6 of 8 requests, and reported no refusal reason.

**Cause.** It keeps each lost circuit's slot for a move for 20 s, and `status` ignored those slots.

**Fix.** `status` reports `max_circuits` while only such slots are free, and the limits say so. Circuits that an exit forwards to an endpoint no longer reserve slots, which only guards and middles can use.

**The refusals remain.** A relay cannot see whether a lost circuit had a stream, and an idle stream needs its slot too. When newcomers took such slots, admitted streams
[froze for 15 to 19 s](../standbys.md), which is worse than a refusal that sends a client to another relay.

**Test.** `admission::status_names_the_reason_while_lost_circuits_keep_their_slots` fails without the fix. The script counts 0 of 8 refusals without a reason.
