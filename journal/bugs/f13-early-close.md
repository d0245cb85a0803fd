# F13, SOCKS and CONNECT: a close before the reply gave the server a clean end of file

**Found by** an independent model's test of streams, with 100 kB or more of early data.

**Cause.** An end of file was held until the application's kernel had acknowledged the proxy's reply, but only if it had been read when the reply was written. Behind unread data it had not.

**Fix.** Every end of file is held until the reply is acknowledged. An ordinary FIN carries that acknowledgement, so it does not wait.

**Test.** `close_before_the_reply_is_a_reset_behind_any_amount_of_early_data`. It failed before the fix, at 100,000 bytes.

**Results.** The reproduction script: 10 of 10 clean ends before, 0 of 10 after.
