# The distance to ten times Tor's throughput per core

`cpu-bound` saturates one middle relay. The aim is ten times Tor's Gbit per CPU-second. All runs alternate between two builds
on one 32-vCPU AMD EPYC guest; guests differ, so compare within a row.

| Change | Before | After | Kept |
|---|---|---|---|
| The move to `finchway-datapath` (four runs each) | 2.47, 2.56, 2.64, 3.60 | 2.46, 2.46, 2.56, 2.57 | yes: the medians differ by 3.5% |
| Thin link-time optimization | 3.13-3.43 | 3.06-3.42 | no |
| Fat link-time optimization, one code generation unit | 2.20-2.59 | 3.04-3.07 | no |

The last row looked like a gain of 29%. But its "before" runs waited 3 to 47 s for the host's CPUs and did not fill their core, and
the cipher's share of the profile, whose work is constant, rose only from 31% to 33%. That bounds the gain near 7%, for a build
of 274 s in place of 82.

## Where the time goes

| Part | With AES-NI | With VAES |
|---|--:|--:|
| Kernel, over half of it the emulated routers and the receiver's TCP input | 37% | 45% |
| AES-GCM: TLS in, the onion layer, TLS out | 35% | 17% |
| Copies, three of the six inside rustls | 10% | 10% |
| Allocation, scheduling, framing and the rest | 18% | 28% |

Tor's middle moved 0.42 and 0.65 Gbit per CPU-second beside our 2.56 and 3.60, so the ratio is 5.5 to 6.1. With no cost at all
beyond the kernel and the cipher, it would be 8 to 10. The aim therefore needs less kernel or cipher work per byte, such as
TLS offload or one pass fewer, and no tuning of the engine reaches it.

## A second attempt

Runs alternate on three to five shared Intel vCPUs, where the middle does not fill its core and Tor's moves 0.66 to 0.79 Gbit per CPU-second.

| Change | The middle's Gbit per CPU-second | Kept |
|---|---|---|
| [Our own record layer](tls-records.md) (three runs) | 4.44 to 5.06 | yes |
| Sealing straight from the queue, with prefetches (one run) | 4.34 to 4.73 | yes |
| Thin link-time optimization (three runs) | 5.06 to 5.30, and 7% fewer cores at 50 Mbit/s | yes |
| Fat link-time optimization (one or two runs) | 5.39 to 5.75 | [only in the package](busy-relay-time.md#a-second-attempt): the build takes twice as long again |

Kernel and cipher are 62% of that profile, which would be 11 times Tor's figure if nothing else cost anything. Most of the rest is
the wait for queued cells, which do not fit the L2 cache.

**The exit** is still a quarter below release 0.1.0 (3.4 against 4.4 to 4.6). Its engine time per cell has doubled, in many small
parts. We removed three (`8d8d5b3`, `32dcd3c`), worth about 3% of the profile each: two updates of the probe timers, a binary search of
the resend buffer, and a rate check. None was measured alone.
