# A client took an honest probe after a delayed handshake for a violation

**Found by** the `data_path` fuzz target, twice in 74,000 inputs. No run of real processes has shown it.

**How it showed.** A client closed a new circuit for exceeding its limit of two cells without data. The cost was one circuit that had no stream yet.

**Cause.** After a stall notice, a hop probes an unused circuit once its handshake is 5 s old ([F46](f46-late-teardowns.md)). It assumed that the client has had the key for most of that time.
If faults delay the handshake's reply, the probe follows that reply directly. The client allows one such probe for each 2 s of age, which it counted from its own receipt of the key.
Reading showed a second case: the probe arrives while the client still verifies the reply, and is decrypted with one layer too few.

**Fix.** The client counts the age from its request to the first hop. It keeps up to four cells that follow a reply until it has the key. A relay that gets a cell before it has joined the two channels still closes the circuit.

**Rejected.** The hop could wait for a cell that proves the key. Every spare circuit would then need a probe and a receipt.

**Tests.** `probe_after_a_delayed_handshake_causes_no_violation` and `probe_before_the_client_has_the_key_causes_no_violation`. Both fail without the fix.

**Cost.** An exit's allowance of unrequested probes starts earlier by the circuit's build time. Its burst stays four.
