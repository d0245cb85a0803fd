# In a large cold start, no relay got an answer to its line test in time

**Found by** the run of [6,500 relays](../punctual-paths.md#full-size). All of them started at the conservative rate.

**Reproduction.** Sixty relays of 5 Mbit/s start together with five authorities of 2 Mbit/s, which is about the same line for each relay that publishes. In virtual time, 51 to 58 of the 60 time out.

**Cause.** The lines need longer than the 10 s. Even one second in each direction at 5 Mbit/s is 32 Gbit each way for 6,500 relays, or 18 s of nine authorities with 200 Mbit/s.
The daemons made that worse in three ways:

- A testing network admitted any number of tests. By calculation, 720 of them keep at least 4.3 MB in flight, against a FIFO of 2.5 MB, which would drop the handshakes of publications too.
- A relay whose test failed tried every other authority at once, and began again after 0.25 s.
- The authorities took the crowd's first 10 s, in which few relays publish, for the end of the arrivals. With the other fixes in place, three of five signed first lists with 1 to 7 of the 60 relays.

**Fix.** A testing network now admits 100 tests at once, as a public one does. An attempt asks one authority, and the next waits at least as long as that one took.
The first list waits while most of the relays that have tested there have not published. In three runs, one authority of 15 still signed its first list with 6 relays; it is outvoted.

**What remains.** 51 to 58 of the 60 still start at the conservative rate, which is the designed outcome for lines that slow. The authorities' later tests raise it. The limit of 100 does not apply at this size, and the large run was not repeated.
The effect on the whole start is under [the publications](n-cold-start-publications.md).

**Tests.** `testing_network_limits_only_the_tests_that_overlap` and `first_list_waits_for_relays_that_test_their_lines`.

Cost: an authority that aborts a test delays the next attempt by 0.25 s or more. Strangers who test and never publish can delay a network's first list up to its existing limit of 5 minutes.
