# K47: `finchway run` lost acknowledged data that preceded an abort

**Found by** an independent model's test of the connectors.

**Symptom.** A program connected, wrote, saw its bytes acknowledged and aborted. Of 300 messages, 5 to 58 never reached the server, without a message.

**Cause.** The data path discards the input of an application that leaves before its reply. For a socket that needs no reply, the client said so in a second command, and a worker could see the reset between the two.

**Fix.** `NewStream` itself says that no reply is due.

**The other front ends.** Plain HTTP requests have no reply either, and take the same path. An early SOCKS or `CONNECT` reply is written by the command that sets the flag, so no application can have seen the one without the other. `finchway connect` and the library write only after the stream has opened.

**Test.** `handover::acknowledged_data_arrives_although_the_abort_precedes_the_handover` hands over 300 sockets that have already been reset. It failed before.

**Cost.** One command fewer for each such stream.
