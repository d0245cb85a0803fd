# A client stayed offline although reserve guards ran

**Found by** independent models' tests of the directory and of programs. No request succeeded in 100 s behind a dead first reserve without an authority, or with expired lists and `reachable_ports`. On a network with only IPv6, a stream stalled for 77 to 138 s.

**Cause.** The probe of the local network knew only the first reserve, and only its success added a substitute. Without valid lists the pool adds none at all. And each reserve without a route cost its whole delay of 2, 16, 54 or 60 s.

**Fix.** An outage carries all reserves. The probe tries them in turn at its doubling interval, those without a route last, and names the one to add. With expired lists, the subscriber probes the next reserve each time that its failure has lasted twice as long.

**A leak in the first version**, which an independent model's test of it found. The subscriber asked all reserves that were due in every round, after the guards' timeout.
A laptop that started offline with expired lists then reached a reserve if its line returned in that phase: 4 to 6 of 12 clients, against none before.
Now each reserve gets one attempt of 1 s, directly after the guards have failed again, so the line has to return within that second (`failing_rounds_do_not_repeat_the_probe_of_a_reserve`).

**Test.** `client_without_an_authority_gets_past_a_dead_first_reserve`, `client_skips_the_reserves_to_which_it_has_no_route` and `client_with_expired_lists_and_no_other_server_asks_its_reserves_in_order` fail without the fix. The cases now recover after 35, 36 and 2.9 s.

**Cost.** A network that blocks the authorities and every guard sees attempts to further reserves: the fourth after two minutes, and the tenth after about an hour and a half. With the authorities reachable, it could already see one a minute.

## A slow line

The probe's 1 s covered TLS too, which takes a second round trip. So a client whose round trip was 600 ms never reached a reserve.
That second exists to keep TCP from repeating the SYN, so it now ends with the TCP handshake, and TLS gets 10 s. A round trip of over 1 s still fails, as does a proxy whose handshakes take that long.
`probe_waits_longer_for_the_tls_handshake_than_for_the_connection` covers it.
