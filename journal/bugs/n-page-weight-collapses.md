# A long page fell to a download's share

**Found by** the real-time runs of 0.4.0: `browsers-8` left a page of 1.5 MB unfinished in two of three, where 0.3.0 took 12 to 13 s. A model's analysis traced it.

**Cause.** A flow's weight depends on how much younger it is than the oldest flow, and ages ended at 20 s. After 11 s a page's weight therefore halved every 1.3 s, and the next page on the circuit inherited that age.

**Fix.** Ages run to 30 s, with the same slope. A relay of 0.4.0 counts a higher declared age as 20, so no extension is needed.

| Slower page, s (a prototype's figures, virtual time) | |
|---|---|
| Before | Unfinished, 13.6, unfinished, 12.5 |
| No tolerance between ages, which undoes an earlier change | 13.2, unfinished |
| **Ages up to 30 s** | 13.2, 12.2, 12.2 |

On two further seeds, on which the bug did not show, the page took 12.5 and 11.5 s before, and 13.2 and 11.8 s after.

**Test.** `a_page_that_needs_over_eleven_seconds_keeps_its_weight`. Its page takes 23.6 s without the fix, and under 17 s with it.

**Cost.** Downloads lose up to 4% beside such a page. By calculation, a page that needs over 19 s still falls to a download's share.

**The target of 10 s** is out of reach. Browsers may have 57% of 20 Mbit/s, and nine of them in 11 Mbit/s need 9.8 s for 1.5 MB. With priority for the first 80 kB of each other object, that is 11.3 s.
