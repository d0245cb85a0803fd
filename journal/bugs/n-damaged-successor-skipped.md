# A changed value in `network.json` did not stop the start

**Found by** an independent model's test, as a suspicion. With one bit of a port flipped, a client started with the replaced authorities (1 run).

**Cause.** The file was still valid JSON, and a successor with invalid signatures was skipped.

**Fix.** Loading verifies each saved successor, and reports damage, as the manual says. A file that 0.2.0 wrote still opens (1 run).

**Test.** `saved_successor_with_a_changed_value_stops_the_start` fails without the fix.
