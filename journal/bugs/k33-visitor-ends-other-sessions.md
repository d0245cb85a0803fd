# One visitor ended the sessions of another service

**Found by** a model's reading of `hidden-services-review.md`, and shown by an independent model's test. A visitor opened streams to a public service until one was refused. That ended the session of a private service on the same node, whose user had been offline for 65 s.

**Cause.** Every refusal swept the whole node for streams that had been detached for 60 s. That included other services and the host's own streams, and it also happened when only one circuit's share was used up.

**Fix.** The data path tells a stream's permit when the stream gains or loses its circuit. A refusal now gives up one stream of the same service, the one that has been detached for longest, and answers `busy`, so the visitor's retry takes the slot.
As at an endpoint, a circuit displaces only the streams of one with a larger share.

**Cost.** One lock at each attachment of a service's stream. Many circuits can still fill a public service, and then end its own offline sessions after 60 s, as at a full endpoint.

**Test.** `refusal_of_one_visitor_ends_no_stream_of_an_offline_one`.
