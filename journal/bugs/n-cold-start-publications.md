# In a large cold start, 49,000 publications timed out

**Found by** the run of [6,500 relays](../punctual-paths.md#full-size). The authorities' connections to each other timed out too, so they signed late.

**Cause.** The relays' logs show about 20 accepted publications each, for nine authorities. A relay published again after every two update intervals in which it saw no list with its record, and a starting authority has no list.
Each round of downloads also asked all authorities, since every one answered that it was starting. Both came on top of [the line tests](n-cold-start-line-tests.md), and each costs a handshake or two.

**Fix.** The wait after an accepted publication doubles, up to eight intervals, until the record is listed or the authority restarts. A relay without any list ends its round at the second authority that is starting.
One that has lists still asks all, because that is how it learns of their restarts.

Sixty relays and five authorities of 2 Mbit/s, on three seeds of Linux 6.1, with the fixes of both entries together:

| | Before | After |
|---|---|---|
| The last relay is ready, s | 34.5, 34.0, 34.0 | 24.5, 27.5, 28.0 |
| Accepted publications, of which 300 are needed | 1,289, 1,186, 1,206 | 693, 813, 781 |
| Failed publications | 17, 5, 14 | 0, 0, 0 |

With authorities of 10 Mbit/s, both builds were ready after 16 s (one seed). We did not measure the changes singly, or repeat the large run.

**Tests.** `relay_repeats_its_publication_to_a_starting_authority_ever_more_rarely` and `new_relay_asks_only_some_starting_authorities_in_a_round`.

Cost: a new relay can need several rounds to find the only authority that has finished its start. One whose accepted record keeps missing from a list repeats it up to four times later.
