# Hidden services: names, descriptors and stores

## Problem

A client must find a service's gateways from its hostname alone. The relays that hold this information must not learn the hostname, and an attacker must not be able
to choose which relays those are. Tor gets its daily random value from a consensus, but Finchway's authorities never agree on a document: each signs its own list.
The formats are in `docs/directory-protocol.md`. The design had one review on paper; this entry records what changed when it was built.

## The daily values

| Option | Result |
|---|---|
| Each authority publishes a seed, which selects its share of the stores | Rejected in the review. An authority can try seeds until its relays rank first for one name. One of three would see two thirds of the lookups, by arithmetic |
| One hash of all seeds | Not built. One late or withheld seed changes every store, and nodes with different lists would have no store in common |
| **Commitments, then a value for each pair of seeds** | A missing seed removes two values and leaves the others |

The paper design had four gaps.

1. **No value for up to two and a half days.** A commitment counts only in the first half of D−2. A new or upgraded network, and one whose authorities were down
   on that morning, would have had no stores. Shortening a testing network's days would only have hidden that. A day without a pair now has a value that follows from the day alone, as in Tor.
   The cost is that an attacker can prepare identities for such a day. Returning no stores was the alternative, and would let an outage of the authorities stop all services two days later.
2. **An authority could pair with itself.** With one of three down, a hostile one need only omit the honest one's commitment. Its own is then the only one with a majority,
   and the cyclic pairing gave it the whole choice. A single commitment now gives no pair, unless the network has one authority. The attacker can still force the predictable value on such a day.
3. **Commitments decayed.** An authority that missed the morning, or lost its disk, never listed them, so the next outage of another one removed their majority. Authorities now also repeat what a majority lists.
   That admits nothing late, since a majority includes an honest authority that saw it in time.
4. **A young network had no candidates**, because no relay was listed before D−1. The rule now applies only when it leaves eight.

The number of stores per value follows from the number of values, and not of authorities, so that missing pairs do not reduce the total below eight.

An authority that gives its peers different commitments can still decide, with its own vote, which of two counts. That is a choice among a few outcomes, like withholding, and leaves the honest pairs alone.

### Cost

The shares follow the header under its signature, where release 0.3.0 ignores them. A test opens lists that its binary wrote. Slots would have been sent only when they change, but a slot holds a relay's record.

| Authorities | An update without changed relays, compressed: before, after | Computing the values |
|--:|--:|--:|
| 1 | 158, 312 bytes | 0.01 ms |
| 3 | 366, 812 bytes | 0.04 ms |
| 9 | 966, 2,301 bytes | 0.25 ms |
| 15 | 1,567, 3,740 bytes | 0.7 ms |

With 6,500 relays and nine authorities a node downloads four updates an hour, so this adds 5.3 kB to a budget of 100 kB. A small network has 120 updates an hour; with three authorities they grow by 54 kB.

Selecting the stores among 3,000 guards for nine values first took 22 ms on the control thread, in three runs of a test build on a loaded machine.
Hashing the value and key once, and keeping only the best ranks, together reduced that to 6.1 to 6.6 ms.

## A full store

The design kept 64 MiB and refused new keys when full. Keys cost nothing, and every service needs a new one each day. So 32,768 uploads, repeated every 3 hours, would exclude every service from a store by the next day.

| Policy | A descriptor from before the flood | One from after it | One during it |
|---|---|---|---|
| Refuse new keys | Kept | Refused for 3 h | Refused |
| Evict the least recently used | Lost | Kept | Kept for 32,768 uploads after each use |
| Accept only keys for which the relay is a store | Kept | Refused: an attacker tries about 300 keys for each upload | Refused |
| **Half of each of the first two** | Kept | Kept | Kept for 16,384 uploads after each use |

Only the last was built; the others are reasoned. Its test uploads twice the capacity. A sustained flood still displaces a service that nobody looks up: with 75 minutes between uploads, that starts at 3.6 uploads a second to each of its stores.
Proof of work would raise that price, and is left for later. Verifying an upload takes 72 µs.

A test with real relays sends 150 bad uploads and abandons 50 others. It found that an abandoned stream stayed detached for the 60 s in which an exit's stream can be resumed,
and kept its leases from the relay's admission. A store now resets the streams of a circuit when that ends.

## Descriptors and keys

- The design left the order of the slots open. In the order of the configuration, a client would learn how many clients precede it, so they are shuffled.
  A key that is listed twice would have given two equal slots, so duplicates are removed.
- The design had a field for capabilities. The inner layer ends in zeros, which decode as an empty list, so it can be added when it has a use.
- Verification is strict, so that no store can derive a second valid descriptor and make the service warn of another host.
- The key file holds the expanded Ed25519 key and no seed, because keys from Tor's control protocol have none. It shares its code with `identity.key`.
- A client's public key is written in base32, so that an identity given to `--allow` is an error and does not silently admit nobody.

## `finchway serve`

The service runs in the client, and lasts as long as the command's connection to the status socket. So SIGKILL also withdraws it. A second client inside the command would have had its own guards, and exposed the machine to twice as many.

The test that restarts `serve` found that the first request to the new instance was reset. A withdrawn service kept its circuits for a second to deliver its resets, and the client sent new streams into them.
They now close at once if there was no stream to reset. With open streams that second remains.

## Tests

Twelve rules were disabled in turn, and each made a test fail: the deadline at noon, the first commitment, one vote per list, the time of revealing, repairs 2 and 3, publishing the shares, the candidates' age,
torsion in names, the inner key, a host's avoidance of the authorities, and rebuilding the view when only the shares change. The last one first failed no test, since every step of the tests also changed the hour.
