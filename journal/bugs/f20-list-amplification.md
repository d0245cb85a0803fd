# F20: a 331-byte directory response cost a client 1 GiB

Found by an independent model's test of limits.

**How it showed.** A guard sent a genuine signed header, one record with a 4 MB nickname, and 30 diffs in which every slot referred to it twice. The
client's RSS reached 1,034 MiB, and it downloaded nothing for 19 s.

**Cause.** Text was bounded only in descriptors. The size of a list was checked after its hash, and one authority could have 30 diffs.

**Fix.** Every message was read for the same mistake.

| Input | Bound |
|---|---|
| `nickname`, `contact`, a signature | At decoding |
| A record that many slots refer to | A list may not exceed its sources: the base, the reference list, the inline records and the changes, plus 21 bytes per slot and 64 KiB. Checked before the hash |
| Repeated diffs | One per authority |
| Slot changes, 4 bytes on the wire and over ten times that decoded | They stay encoded in memory |
| `Refused.reason`, which was escaped whole for the log | Cut first |
| `Histories`, with one vector per relay | One sorted vector |
| A cache that sends slowly | One deadline for all its requests in a round |

Bounded fields alone are too little: a valid record can have over 6 kB, which by calculation is 100 MB per diff at 6,500 relays. A fixed limit on a list
would have to admit 100,000 relays, and so protect no small network. Forbidding a repeated record outright would reject a small list that is harmless.

**Tests.** Four of the tests in `amplification`, and `message_memory::largest_responses_take_a_bounded_amount_of_memory`, fail without the fix. The
costliest 4 MiB responses take 28.6 MB (exit rules), 16.4 MB (records), 13.5 MB (histories), 9.5 MB (changes) and 8 MB (a reason).

**After.** 25 MiB of RSS or less, from 19, and 0.1 CPU seconds; the control is the same.

**A lying authority** could still send 24 MB to a node without lists or to its peers, because the network may have 100,000 relays: about 170 MB at the measured factor of 7. Such a node now accepts the 8.2 MB
of 20,000 relays, about 57 MB, until a second authority has sent more or has referred it to a larger network. `largest_responses_need_a_second_authority` fails without that. An honest network of
100,000 relays needs the higher limit, so two liars still reach it, and a restarting authority accepts 10 MiB for a peer's histories. In a network whose lists exceed 8.2 MB, a node without lists
needs two reachable authorities, and discards two responses. A guard's limit is 4 MiB plus 200 bytes per known relay.

**Cost.** One more pass over a changed list, and one more decoding of its changes. Not measured. The format is unchanged.
