# An exit's stall turned a late heartbeat into a failed build

**Found by** an independent model's review, by reading.

**Cause.** A silent relay was recorded as unreachable also if the other circuit only stalled, which an exit controls. With one more unusable middle, the path drew a new one.

**Fix.** Only two silent relays are recorded. Otherwise just that group's builds avoid the silent relay, while the pair lasts.

**Test.** `stall_beside_a_silent_relay_records_no_failure` failed before. The longest stall of `correlated-cut` is 0.86 to 0.97 s on three seeds, against 0.74 to 1.31 s in earlier runs.

Cost: none showed in `correlated-cut`, above. By the code, other groups' builds can still try the silent relay; that was not measured.
