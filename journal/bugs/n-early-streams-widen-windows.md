# The first streams of a burst got windows that a later wake-up could not afford

**Found by** our own sweep for [another fix](n-held-request-starves.md), whose baseline failed every run of `wake-all:symmetric-4`, with gaps of 1.05 to 1.17 s. The README said one run in five.

**Cause.** A bisection with three runs a commit ended at `f1de774`, which [lets six builds extend at a time](n-slow-client-uplink.md#measuring-before-extending) in a burst's first 0.3 s. With that wait set to zero, five of five runs passed.
By reading, those builds open their streams while the exit knows of few circuits. It offers them 4 kB each instead of 1, and cannot withdraw that when the others arrive.
We had swept only the client's scenarios for that commit, although the same had [happened before](f54-refusals.md#the-request-window).

| Attempt, in virtual time on Linux 6.12 | `wake-all:symmetric-4`: failed runs | `slow-client-uplink` | Verdict |
|---|--:|--:|---|
| None | 5 of 5 | 2 of 48 | |
| A surge's windows take 40% of the exit's bound instead of 75% | 0 of 5 | | By calculation, 18 more of 30 simultaneous streams could [lose a reply](f10-early-close-reply.md) of 1 to 4 kB |
| Each circuit counts three times against that bound | 1 of 5 | | The same kind of cost |
| The first builds wait before their exit | 2 of 8 | 4 of 12 | We infer that the measurement needs their cells |
| Finished builds wait for the held ones | 1 of 12 | 3 of 12 | |
| **The same, unless the uplink is slow** | 0 of 10, and 1 of 10 on Linux 6.1 | 2 of 36 | Kept |

That version always waited for the measurement's end. An independent model's test showed that six requests on an idle, fast network then took 0.3 s instead of 30 ms.
A build now waits only while others are held, and then for its own duration. That script's slowest request took 46 ms; `wake-all:symmetric-4` failed 0 of 16 runs, and `slow-client-uplink` 1 of 16 (both kernels).

**Test.** `build_that_finishes_during_a_measurement_waits_for_the_held_builds` uses the new function, so it could not run before. Only the scenario, which is still an expected failure, covers its caller.

**Cost.** In a burst of over six builds on a long path, the first streams open up to 0.6 s later, at most once in 10 s. Resumes are exempt.

**Open.** Users who arrive one by one still get those windows.
