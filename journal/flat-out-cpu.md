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
