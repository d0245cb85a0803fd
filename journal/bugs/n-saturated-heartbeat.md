# Lead: `Heartbeat.elapsed_micros` saturates on an idle link

From an independent model's reading: the field holds 71 minutes, and a link between relays may be idle for 75. We read its three uses, found no bug, and ran nothing.

- The sender carries the remainder over to its next heartbeat, so the sum stays exact.
- Liveness restarts when an idle link gets a circuit, and a heartbeat never dates the peer later than now.
- The queueing delay is measured from the least offset of the last 5 s. That has expired by then, so the saturated heartbeat has a delay of 0, and the next one lowers the minimum.
