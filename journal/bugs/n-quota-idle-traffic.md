# The quota counted a fifth of an idle guard's traffic

Found by an independent model's test of the operator's tools.

**How it showed.** With 20 idle clients, 271 kB crossed the interface in 30 s, and 51 kB were counted.

**Cause.** Headers were 7% of the payload, although a heartbeat and its acknowledgement are mostly headers. TLS handshakes, downloads and publications were not counted.

**Fix.** A read or write of less than a segment is charged two headers. Handshakes and directory connections are counted from `TCP_INFO`, with their segments. Exact counts for links would
need that call on sockets that the data path otherwise leaves alone.

**Tests.** `small_messages_are_counted_with_their_headers` fails on the old daemon. `relay_counts_the_traffic_of_its_downloads_with_their_handshakes` covers the directory.

**After.** 275 kB crossed and 323 kB were counted. For a download, 107.7 MB and 111.3 MB, a ratio of 0.97 as before.

**Cost.** Idle traffic is overestimated by 17%. An exit's DNS queries and connection setup, and failed handshakes, are still not counted.
