# After `DEL_ONION`, a complete upload hung if its last acknowledgement was lost

**Found by** an independent model's test of clients. The visitor's input was cut for 5 s while it ended its upload. The server had every byte, but `finchway connect` had not ended 60 s later.

**Cause.** A far end drops a stream once it has queued the final acknowledgement, and answers a later resume with `completed`. The deleted service ended within 1 s of its last stream, so nothing answered.
With [withdrawals](k32-stopped-service-sends-no-reset.md) alone, the hang would have become a false failure.

**Fix.** A deleted service stays for 60 s after its last stream. It yields its slot if controllers need it for a new one.

**Cost.** It is listed in `status` for that minute. A service that is stopped, and not deleted, does not wait, like an endpoint; a visitor that loses the acknowledgement just then gets a reset.

**Test.** `stem_creates_and_deletes_services` checks that the service outlasts its last stream.
