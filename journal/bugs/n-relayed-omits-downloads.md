# A client's `Relayed` omitted its downloads

**Found by** daily use: after 200 MiB of downloads, `top` showed `Relayed 1000.0 KiB`.

**Cause.** The row showed the cells that a node writes to links. That is all traffic at a guard or middle, but only one direction where circuits end.

**Fix.** The row gives the bytes sent and received, as the totals of the rows `Sending` and `Receiving`. Adding received cells to `relayed_bytes_total` instead would have changed a documented metric.

**Test.** `status_of_a_client_counts_its_downloads_as_relayed`.
