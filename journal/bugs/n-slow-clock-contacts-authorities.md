# A client whose clock was hours behind contacted an authority in every round

Found by an independent model's test of the preceding fixes. [F22's fix](f22-client-contacts-authorities.md) had missed it.

**How it showed.** With a clock 3 h behind and two working guards, a client made 28 connections to the authority in 30 s.

**Cause.** A list from the future proves that the local clock is wrong, but never replaces a held one, and was discarded unverified. Once the clock had passed the held lists' time, they merely looked stale.

**Fix.** The node verifies such a list and remembers its time, until it stores another list of that authority. The client so stays with its guards and warns of its clock.

**Test.** `client_whose_slow_clock_has_passed_its_saved_lists_avoids_the_authorities` fails without the fix.

**After.** The reproduction script and its control pass.

**Cost.** One verification per list and round while the clock is wrong. If a majority of the authorities has ever signed a time in the future, guards that all replay those lists can keep a client from the authorities.
