# The scenarios of F44 to F55, on unused seeds

A scenario counts as fixed after 20 unused seeds on Linux 6.1 and 6.12, which is 40 runs, and three runs in real time. Most fixes had fewer, so we ran what two hours on eight cores allowed.
**Nine scenarios that had counted as fixed failed at least once**, and so did `fault-random`. One failure led to [a fix](n-spares-take-slots-of-a-burst.md), and the rest are known issues.

The build was `08a958d`. † marks a later one, with that fix. Seeds start at 85001. Cells give failed runs of all runs. A check that the scenario itself removes does not count.

| Bug | Scenario | Virtual time | Real time | State |
|---|---|--:|--:|---|
| F44 | `young-duplex:uplink`, `:crowded` | 0 of 40 each, earlier | 0 of 6 each | Fixed |
| F45 | `shared-cold-start` | 2 of 40 | 0 of 3 | **Open**: exchanges of 1.01 and 1.12 s |
| | `shared-cold-start:fault` | 0 of 40 | 1 of 3 | **Open**: a fetch of 1.11 s |
| F46 | `fault-chain`, `fault-chain-one-way` | 0 of 40 each | 0 of 3 each | Fixed |
| | `fault-behind-queue` | 0 of 40, earlier | 0 of 3, earlier | Fixed |
| | `fault-random` | 2 of 3 | | **Open**: teardowns were in time, but gaps took 1.4 and 2.0 s, and chat once gained 1 s. A run takes 19 minutes |
| | `fault-random-moves`, 45 s | 9 of 10; 6 of 6† | | Open: P3 in each failed run. One teardown of 5.2 s, one false teardown, no failed open |
| F47 | `fault-slow-guard`† | 0 of 40 | 0 of 3 | [Fixed](n-pause-after-aborted-transfer.md#that-case-needs-no-overload) |
| | `fault-idle-streams`† | 4 of 40 | | Open: no false teardown, but refusals of 10 to 17 ms |
| F47, F52 | `degraded-relay`, `fault-short-cuts` | 1 of 1; 2 of 2 | | Open as before |
| F48 | End-to-end tests only | | | Not run |
| F49 | `many-links:uplinks` | 0 of 40 | 0 of 3 | Fixed |
| | `many-links:cake` | 0 of 40 | The host lacks the qdisc | Fixed in virtual time |
| | `many-links` | 0 of 40 | 1 of 6 | **Open** in real time: 73 ms added |
| | `many-links:fq_codel` | 1 of 40 | The host lacks the qdisc | **Open**: 142 ms added, in the first 4 s of the measurement |
| F50 | `wake-all:symmetric-10` | 7 of 15; 3 of 40† | 0 of 3† | **Open**: gaps of 1.2 and 1.4 s, and once 54 refused streams |
| | `wake-all:symmetric-4`†, 8 s | 8 of 40 | | Open: gaps of up to 1.13 s, but no more late refusals |
| | `surge` | 1 of 40 | 1 of 3 | **Open**: gaps of 1.07 s |
| | `cold-wake`†, 6 s | 34 of 80 | | Open: up to 98 ms added, and gaps of up to 1.13 s |
| F51 | `slow-client` | 0 of 1 | | Open as before |
| F52 | `saturated-path:lossy` | 1 of 35 | 0 of 3 | **Open**: a gap of 1.06 s |
| F53 | `random` | 0 of 40 | The host lacks the qdiscs | Fixed in virtual time |
| | `slow-relays` | 0 of 24 | 0 of 3 | No failure, 16 runs short |
| | `failover-no-fault:jitter` | 0 of 4 | 1 of 3 | **Open** in real time: a gap of 1.37 s. A run takes 14 minutes |
| | `distant-links`, `busy-middle`, `busy-exit` | | | Open as before; not swept |
| F54 | `fault-full-exit` | 0 of 40 | 1 of 6 | **Open** in real time: a refusal p99 of 24 ms |
| | `cold-burst`† | 5 of 40 | | Open: refusals of 10 to 16 ms, but no write wait over 1 s |
| F54, F55 | `connection-flood`, `longer-server-route` | | | Open as before; not swept |

**Real time** shared its host with compilers and other networks, so those failures may be the host's. We traced none. Runs that missed an `emulation` target are left out.
The chains, `shared-cold-start` and `failover-no-fault` had one core, and the others three. An attempt to run those on one core is left out too: nearly all of its runs missed such a target.
CI runs the three scenarios that failed only in real time in virtual time, where their failures have never shown.

## The gaps of `wake-all:symmetric-10`

They are first bytes. In 38 of 40 runs, the 315 simultaneous requests overflow the guard's downlink FIFO, and we infer that the slow runs wait for a retransmission timeout.
We limited an idle link to 250 kB/s plus twice its input while the downlink is unmeasured. Four of six runs still had drops, one had a gap of 1.34 s, and two tests of the downlink failed, so we discarded that.

## A later sweep of `scripts/promises.toml`

The build was `07643c0`, with seeds 91001 to 91003 on both kernels, so six runs a scenario. Every required check passed in all 264 runs. These expected failures showed:

| Scenario | Runs | Worst figure |
|---|--:|---|
| `bloated-client-line` | 6 | 32 s added, behind other programs' queue |
| `degraded-relay` | 6 | 18 false teardowns; in three runs, write waits of up to 3.6 s |
| `light-load:fetches` | 6 | 407 ms added |
| `shared-transfers:downloads:slow-downlink` | 6 | A gap of 1.4 s |
| `cold-burst` | 5 | Refusals of 19 ms, against 5 of 40 runs above. We did not trace that rise |
| `fault-random-moves` | 5 for refusals, 4 for P3 | Refusals of 48 ms; 1.1 s added |
| `slow-clients` | 4 for P3, 4 for P4 | 204 ms added; a gap of 2.0 s |
| `fault-short-cuts` | 3 | 204 ms added |
| `many-clients` | 2 | 227 ms added |
| `shared-transfers:many-uploads` | 2 | A gap of 2.3 s |
| `fault-full-exit` | 2 | Refusals of 11.5 ms |
| `staggered-wake`, `wake-all:symmetric-4` | 1 each | 51 ms added; a gap of 1.02 s |

Six runs cannot show that the others are gone. An independent model ran `shared-cold-start`: 5 of 14 runs had an exchange of 1.07 to 1.21 s, and 7 of 18 on `bae81ff`. So the 2 of 40 above no longer holds, and we do not know which commit changed that.
