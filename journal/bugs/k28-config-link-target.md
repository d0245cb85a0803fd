# K28: a relay that was started through its configuration link's target got a new identity

**Found by** the record J23, and confirmed by an independent model's test.

**Cause.** A relative `data_directory` starts at the link's directory, and a file has no record of its links.

| Option | Verdict |
|---|---|
| Refuse to create an identity through a link, or create it beside the target | Rejected. Either breaks a documented first start, such as that of two nodes that link to one template |
| Link the target's `data_directory` to the real one | Rejected. The second of those nodes would then be refused |
| **Leave a hidden symbolic link to the data directory beside the target** | Chosen. Only a start through the target reads it, and only if that would create an identity |

A relay also leaves it after an upgrade, since release 0.4.0 did not. The start is then refused with the cause, as in the opposite order. If the daemon cannot write to the target's directory, there is no such record.

**Test.** `startup_errors::target_of_a_linked_config_creates_no_second_identity`.

Cost: one hidden link beside the target.
