# Large replies to joins closed a shared link

**Found by** an independent model's test with a mock peer. One client answered 250 of its own joins together, with 1,300 bytes each. The gateway closed its link to the third hop, and another client lost four circuits.

**Cause.** The gateway copied a service's reply, of up to 1,400 bytes, into `Created`. A link allows 320 unsent control bytes for each circuit, and blames its neighbour for more.

**Fix.** `answer_join` rejects a reply that exceeds the padded size of 128 bytes, so the gateway closes those two circuits. A real reply has about 60.
Counting `Created` like `Create` would also have kept the link, but would have left a service the reply's length as a signal to the third hop.

No other control frame has a length that a third party chooses: a relay passes a later hop's reply on in a cell.

**Test.** `a_service_cannot_enlarge_the_reply_to_a_join`.

Cost: not measured.
