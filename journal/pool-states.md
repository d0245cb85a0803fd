# Explicit states in the client's pool

## Problem

A design review of 0.3.0 found the pool hard to extend, and hidden services have to build on it.

- Functions in six modules changed the public fields of one `Tables` struct, so each had to know every index that goes with a change.
- A stream's phase was four booleans and four optional timestamps. `compute_deadline`, 107 lines, reconstructed it, and depended on the order of its conditions.
- One `Failure` record was both a circuit breaker and the proof that a far end's process had ended.
- Reserve guards, backup middles and detours each entered a route selection in a different function.

## Decision

| Before | After |
|---|---|
| Flags of `Stream` | `StreamPhase`, and an ordered `Progress`: request, early data, opened |
| 25 fields of `Tables` | `StreamTable`, `PathTable`, `GroupTable` and `BuildQueue`, each with private indexes |
| Circuits, builds and limits in `Group` | `CircuitSet` and `BuildSet` |
| Four unnamed booleans for a circuit's defects | `CircuitRank` |
| `Failure` | `CircuitBreaker` and `FarEndLiveness` |
| Three ways to add fallback relays | `RouteCandidates::iter_routes` |

The handlers still receive one `State` that holds these components. Making them methods of `Pool` would have given one type about 70 methods in ten files, the shape that the engine had before its
split. Passing each handler only its own components does not work, because nearly every event touches a stream, its group, the policy and a timer.

Whether a stream has ever opened is not part of its phase. A resuming or closing stream may have opened, or only have sent early data, and detours depend on the difference. Folding it in would double two variants.

The evidence of a stopped far end still ends together with that node's circuit breaker. An independent lifetime would be simpler, but changes when streams are reset.

## Checking that behaviour is unchanged

The simulation tests assert outcomes, so they would pass after many small changes. A temporary patch therefore logged every effect with its virtual time, in 175 tests with three fixed seeds, before and after: 960,000 effects.

520 of the 525 logs were identical. The other five had one cause. A failure record expired *after* twice its avoidance in one function, and *at* that time in another, and the simulation's 50 ms steps hit that
instant exactly. With the old comparison restored, all 525 were identical. The code keeps a single comparison, since a real clock does not hit one nanosecond.
