# A plain HTTP request ended in a reset instead of 502 or 504

**Found by** an independent model's test of the clients: 16 of 16 requests for a name without a DNS answer, or a silent host with four addresses, were reset after 30 s.

**Cause.** The client's timeout counted from the first exit, and expired while a later one had the request. A failure reply might then be false, so only a reset remained.

**Fix.** The data path tells the pool that a failed open has carried data. Each further exit then gets the whole timeout. As before, no attempt starts after 30 s.

**Test.** `request_with_early_data_waits_for_the_answer_of_its_last_exit`, whose other row is the earlier behaviour. The reproduction script now gets a status for 12 of 12 requests.

**Cost.** The silent host's 504 takes 45 s.
