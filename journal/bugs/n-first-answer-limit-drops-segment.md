# In a surge, the exit dropped a segment of most first answers

**Found by** an independent model's test of [the limit of one flight for each answer](n-surge-splits-request.md#one-flight-for-each-answer), which caused it.

**Symptom.** 160 first requests at a privileged exit of 10 Mbit/s, with a server 20 ms away, on Linux 7.3. `TcpExtTCPRcvQDrop` rose by about one for each of the 120 downloads.
Nearly every first retransmission was at offset 17,376. No byte was lost in those runs, but a server that closes with unread input never retransmits.

**Cause.** The limit shrinks the buffer and leaves it unlocked, so that Linux enlarges it for the advertised window. It ended, and the buffer was locked, as soon as the server had been silent for its idle timeout.
Twelve segments leave 624 bytes of the 18,000, which a server sends later, on a timer. The buffer counted as full, so it was locked without room for them, and its turn was seconds away.
We inferred this from the offset and the code. The fix's effect agrees with it.

**Fix.** Silence ends the limit only if the buffer is empty. Otherwise the next read ends it, which also frees the memory.
Reverting the limit would have doubled the wait for a surge's last answers.

| Two surges of 120 downloads, real time | Before | After |
|---|--:|--:|
| Dropped segments | 116, 116 | 3, 1 |
| First retransmissions at 17,376 | 114, 114 | Not among the five most frequent offsets |
| Whole replies of 14,480 bytes from servers that close early | 80 of 80 | 80 of 80 |

The test counted 1 to 2 drops a surge before the limit existed. We did not trace the remaining ones.

**What remains.** An upgrade does not save the limit, so the new program locks such a buffer.

**Test.** `a_limited_first_answer_keeps_its_buffer_unlocked_until_its_turn` fails without the fix. It checks the lock, since the model's kernel drops nothing.

Cost: not measured. By the code, such a buffer stays unlocked until its turn, so the kernel may enlarge it meanwhile.
