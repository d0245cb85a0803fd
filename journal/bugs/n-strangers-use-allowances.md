# Strangers used up allowances

**Found by** reviews of the threat model and the quota (J30, J45).

| Allowance | Cause | Fix | Test |
|---|---|---|---|
| `monthly_quota` | Only a successful handshake was counted | A refused connection, an invalid ClientHello and an unfinished handshake count with the packets that `TCP_INFO` shows | `failed_handshakes_are_counted` |
| An authority's line tests | A host could have 16 a day, so seven hosts took the burst of 100, and 90 a day's supply | The lower half of the bucket is only for a host's first test of the day. It now takes 54 hosts for the burst, and 1,440 a day | `connections_are_limited_for_each_host_and_in_total` |

Cost: one `getsockopt` for each failed connection. While half of the allowance is gone, a host's second relay starts at the conservative rate.

**What remains.** Packets of strangers reach a host whatever its relay does, so no count keeps them within a quota. What a peer sends after the server's first flight is not counted if that handshake fails.

A store must take a new key's descriptor from an anonymous circuit, and keys cost nothing. So a flood's uploads are the same to it as those of as many new services, and any finite store loses some of either.
Evicting at random instead of by age would only spread the losses. The reserved half protects the services that were there before, and a service repeats a lost upload.
