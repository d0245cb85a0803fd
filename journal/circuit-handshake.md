# Circuit handshakes: 8,000 a second on one core

The target leaves 125 µs for a handshake, including the frames and threads around it. A Noise NK
responder needs two X25519 agreements and one key generation, about 81 µs (from the design
prototype). So the cryptography has to run at that speed, and all the rest in 40 µs.

## The X25519 implementation

The responder alone, in a loop on one core, three runs:

| Variant | µs per handshake |
|---|---|
| `snow`'s default, `curve25519-dalek` | 180-199 |
| `aws-lc-rs` behind `snow`'s `Dh` trait, parsing the static key each time | 68-88 |
| The same, with the parsed key kept | 76-79 |

The default misses the target before any I/O. Keeping the key saves one base-point multiplication,
5-10 µs in five of seven paired runs; the host's noise is as large. `aws-lc-rs` also rejects low-order
points. Hash and cipher stay `snow`'s own: SHA-256 is 2% of the profile.

## Wake-ups cost a quarter

The first run on a real relay, with all its threads on one core, gave 8,928 a second, and we took the
target as met. Three runs on a busier host gave 5,523-6,598. The profile showed only 70% of the time
on the handshake thread. Every reply woke the data path, which wrote a 52-byte frame, and woke the
control thread, which started one task.

The thread now takes up to 16 waiting requests and hands the replies over together (7c42b3e). It never
waits for a batch to fill. Alternating runs, with 46 Mbit/s relayed on the same core:

| Variant | Handshakes per second | Typing p99, ms |
|---|---|---|
| One at a time | 6,374, 5,990, 6,406 | 8.4-9.8 |
| Batches | 8,314, 8,544, 8,384 | 8.6-10.0 |

The first batched version spawned a task per request, each of which took 16 requests. Under a lasting
flood the spare tasks would have accumulated without limit. Now a task is spawned per batch.

## Other choices

- Handshakes have their own runtime. A full backlog is 150-200 ms of waiting, which on the control
  thread would have delayed every new stream on open circuits.
- The prologue binds the hop's identity and position. The position selects the onion layer's extent
  and the role check, so a neighbour must not be able to change it.
- An endpoint has no descriptor. Its onion key is its Ed25519 identity converted to X25519, so a user
  copies one value. The price is that this key cannot rotate; the ephemeral keys still give forward
  secrecy.

## What is left

In a run at 8,064 a second, X25519's assembly code took 64% of the core, and the data path 18% with its 45 Mbit/s. No other
function of the handshake exceeded 2.5%. Another run of the same code gave 9,638, so the runs below 8,000 follow the host's speed.
