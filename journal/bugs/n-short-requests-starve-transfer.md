# Short requests starved a transfer on their circuit

**Found by** an independent model's test. Forty workers repeated a request of 12 kB through a limit of 2 Mbit/s. A transfer of 100 kB with the same credentials then got no byte for 7 to 28 s (P4). **Fixed.**

**Cause.** A circuit served its streams strictly by least recent traffic, so every new stream preceded the transfer. The transfer could not leave either, since that takes 32 KiB of progress.

**Fix.** A round has two turns for each waiting stream, and begins by giving all of them the same rank. Streams with little traffic get the other half of the turns.

**Wrong turn.** We first lowered all ranks to that of the first stream. New streams could still pass that rank without end, which we saw only by reading the independent case.

| Longest gap in the independent script | Before | After, one run each |
|---|---|---|
| Upload | 13 to 28 s | 0.25 s |
| Download | 7.4 and 10.9 s | 0.17 s |

**Test.** `transfer_progresses_each_second_among_short_requests_on_its_circuit`, which fails with rounds and [shares](n-shared-uploads.md) turned off.

**Cost.** A short response that shares its circuit with transfers can take up to twice as long.
