# A short outage of a service dropped an accepted message

**Found by** an independent model's test of hidden services. The host was offline for 12 s. An application got its success reply, wrote 1,000 bytes and closed. After 7 s the client dropped them, while an older stream resumed.

**Cause.** A session had its own copy of the pool's stream states. It failed every unconfirmed request once the gateways no longer knew the service, although it had already replied with success.
It also ended a stream without offering the reset, so a server could keep its connection for 15 minutes.

**Fix.** The phases, their transitions and their timeouts moved from the pool into `stream_lifecycle.rs`, and sessions use them. A stream with accepted data waits for 15 minutes, and a timeout abandons it, so its server gets the reset.

An early reply counts as accepted data. The pool's test, data in a cell, is too weak here: the application may write after the circuit has gone, and then no cell carries it.
A request of the library gets no early reply, and still fails after a few seconds.

An independent model's test found the same loss by the other way: the *visitor* was offline for 40 s, and its application wrote 5 s after the reply. That stream had kept the 30 s of a request. The same rule fixes it.

**Figures.** Before: 0 of 1,000 bytes. After: all, with the end of file.

**Cost.** If the service is killed in the round trip of an open, that stream now waits like an open one.

**Test.** `accepted_message_outlasts_an_outage_of_the_service`.
