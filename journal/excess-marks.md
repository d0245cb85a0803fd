# Shares at a middle, which cannot tell clients apart

## Problem

A client demoted its own circuits beyond 52% of a small middle or exit. It could not see the hop's load, so [two such clients](bugs/k09-client-fills-small-hop.md#two-clients) still filled it.
Only the client knows which circuits belong together, and only the hop knows its load. One of them has to tell the other.

| Option | Verdict |
|---|---|
| A smaller fixed share | Rejected on paper. A proxy's sessions would lose their priority at a hop with room to spare |
| The hop tells the client that it is nearly full | Rejected on paper. It is a new channel from an exit to a guard, and a control loop with a round trip of delay |
| The hop demotes its busiest circuits | Rejected before: forty ordinary users would lose P3, and nobody would be refused |
| **The client marks the circuits beyond its share, and the hop decides** | Chosen. The mark travels like `Demote`, and the hop needs only its own rates |

The share is a tenth of the hop's weight, and at least 240 kB/s. A client that exceeds it also gives its new circuits the purpose `excess` at that hop.
Without the purpose, a hop that makes room would admit the same clients' further sessions without end, against P5.

## Three versions

Virtual time on Linux 6.12, with one or two seeds. The downloads are the other clients', in `greedy-low-rate:short:fast-guard`; none of their streams failed with any version.
In `chat-crowd:admitted:excess`, four clients with 110 sessions each exceed their shares without being greedy. Its chat gained 47 and 92 ms before.

| Version | Downloads beside one client, Mbit/s | Two | Five | Chat gains in `excess`, ms |
|---|--:|--:|--:|--:|
| Refuse busy clients at 58%, demote at 63% | 5.2, 6.6 | 4.4, 5.2 | 1.8, 2.2 | 935 |
| Excess traffic does not count against other clients; demote at 80% | 1.9, 2.7 | 1.7, 2.4 | 1.6, 1.8 | 59, 164 |
| **That, less half of the demoted traffic, down to 60%** | | 2.0 to 3.9 (nine runs) | | |

The first version demoted sessions that the hop had admitted and could carry, only to keep room that nobody had asked for. In the second, a busy client sees exactly the old limit of 70%,
and loses its priority only when others use the room or its sessions grow. The third gives bulk back its share when the offered load is far too high.

## Not at an exit

Those versions marked circuits for the exit too, and a review found what that reveals. An exit could link the busy sessions that are marked together, from a fifth of the traffic that a demotion needs.
Worse, the purpose showed it each *new* circuit of that client, whatever its credentials, and a web page can cause the traffic. Anonymity ranks above fairness, so marks now end at the middle, and so does the demotion that follows from one.
The commit "Let a later hop demote the circuits that busy clients mark as excess" has the version for both hops.

Toward an exit the client again demotes its busiest circuits beyond 52%, so **two clients still fill a small exit**. Counting only the circuits of one set of credentials would reveal nothing, but the sessions that fill an exit have one each.
A middle learns what the exit would have. It knows the guard, but neither the client nor a destination.

`excess_mark_reaches_the_middle_and_not_the_exit` checks where a mark ends.

## What no fix can cover

A modified client leaves out the marks. With *n* circuits it then sends a middle or exit the same frames at the same times as *n* users of the same guards, whom P3 and P5 require the hop to serve and then to stop admitting.
Whatever separated the two cases would be a tag that links a client's circuits. So that case is in the threat model.

Seven honest clients also fill a middle, or four at 10 Mbit/s, where the least share is 19%. A guard of that size is full with four as well.
