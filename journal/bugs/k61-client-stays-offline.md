# A client stayed offline although reserve guards ran

**Found by** independent models' tests of the directory and of programs. No request succeeded in 100 s behind a dead first reserve without an authority, or with expired lists and `reachable_ports`. On a network with only IPv6, a stream stalled for 77 to 138 s.

**Cause.** The probe of the local network knew only the first reserve, and only its success added a substitute. Without valid lists the pool adds none at all. And each reserve without a route cost its whole delay of 2, 16, 54 or 60 s.

**Fix.** An outage carries all reserves. The probe tries them in turn at its doubling interval, those without a route last, and names the one to add. With expired lists, the subscriber asks one more reserve each time that its failure has lasted twice as long.

**Test.** `client_without_an_authority_gets_past_a_dead_first_reserve`, `client_skips_the_reserves_to_which_it_has_no_route` and `client_with_expired_lists_and_no_other_server_asks_its_reserves_in_order` fail without the fix. The cases now recover after 35, 36 and 2.9 s.

**Cost.** A network that blocks the authorities and every guard sees attempts to further reserves: the fourth after two minutes, and the tenth after about an hour and a half. With the authorities reachable, it could already see one a minute.
