# Who protects TLS records

**Problem.** A middle copied each cell six times, three of them inside rustls, which also allocated twice per record and
kept about 5 kB of connection state that every read touched. In profiles, rustls, the allocator and copies together took 15% of a
middle at 50 Mbit/s, 24% flat out, and 21% of `busy-middle`.

| Option | Verdict |
|---|---|
| rustls's unbuffered API | Not built. In version 0.23 it still copies each record into an allocation, in both directions |
| Kernel TLS | Not built. It needs a module that stock hosts do not load, so the other path would have to stay |
| Exported keys without key updates | Not built: a busy link reaches AES-GCM's record limit within hours |
| **rustls's interface for external record layers** | Chosen (`20f282f`) |

We had built and [removed](busy-relay-cpu.md) this once, as too much risk for 0.07 core. The CPU and memory targets have since
become stricter, and aws-lc-rs now encrypts and decrypts from one buffer into another, so no copy remains.

| This change alone, median of three alternating runs | Before | After |
|---|--:|--:|
| `cpu-bound`: the middle's Gbit per CPU-second | 4.44 | 5.06 |
| `symmetric-50`: cores of three relays | 0.456 | 0.417 |
| `busy-quiet`: cores | 0.190 | 0.176 |
| `busy-quiet`: peak RSS, MiB | 199 | 155 |

rustls runs the handshake and derives every key. Ours are 250 lines of framing, the sequence number and the choice of when to
update a key. The wire is unchanged: the tests exchange records, key updates and alerts with rustls's own record layer, under both
cipher suites, with random splits and altered bits. The handshake reads one record at a time, so that no byte after it stays inside rustls.

## Cells

A queued cell leaves the cache, since a saturated middle holds 30 MiB of them. Each row is one run of `cpu-bound` on five shared
Intel vCPUs, which vary by about 5%.

| The queue's bytes | Gbit per CPU-second | Copies, % | Cipher, % |
|---|--:|--:|--:|
| Prefetched into L1, copied out, sealed in place | 4.34 | 10 | 24 |
| Sealed straight from the queue, without a prefetch | 4.35 | 6 | 32 |
| The same, while the next cell is prefetched into L2 | 4.60 | 8 | 26 |
| The same, in batches of 16 cells and not 4 (not kept: 20 MiB more) | 4.63 | 11 | 27 |
| **Row 3, and a new batch's memory is prefetched too** | 4.73 | 3 | 27 |

We had expected the hardware prefetcher to hide the misses behind the cipher. The second row shows that it does not.

Writing 1 MiB per iteration in place of 256 KiB gained nothing in `busy-workers-1` (2.35 against 2.44 Gbit per CPU-second), and
doubled its added p99.
