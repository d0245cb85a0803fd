# Plain HTTP removed the length of a response with `Transfer-Encoding: identity`

**Found by** an independent model's test. wget and Python took half of a download for all of it, and hung on a complete one, 4 of 4 times each.

**Cause.** Any transfer coding overrode `Content-Length`. RFC 2616 defined `identity` as none.

**Fix.** The proxy drops that header from a response. Keeping both would make curl, which then ignores the length, wait for a close that no longer comes.

**Test.** `response_with_the_identity_coding_keeps_its_length` failed before. wget and Python now give the same results as without a proxy.
curl differs, because it now notices the truncation and does not hang.
