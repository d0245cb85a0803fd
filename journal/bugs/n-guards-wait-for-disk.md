# A client's pool waited for the disk when it saved its guards

**Found by** an independent model's reading of the client, as a suspicion.

**Cause.** `SaveGuards` wrote `guards.json` in the pool's task, on purpose, so that no guard was contacted before it was stored. On a stalled disk no stream could open or move.

**Fix.** State files are now written in the background, by the fix for F37 and F38.

**Test.** `client_with_new_guards_serves_streams_on_a_stalled_disk`, which failed before.

**Cost.** A client that crashes in the milliseconds before that write, or whose disk never completes it, draws new guards at its next start.
