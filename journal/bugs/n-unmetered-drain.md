# An exit discarded a server's output unpaced and uncounted

**Found by** a model that tested the fixes of F1 to F14, of which it was a regression: an exit limited to 8 Mbit/s took 31.5 from one server whose application had gone.

**Cause.** The input that is discarded while an upload drains bypassed the ingress pacer, the metrics and the quota.

**Fix.** All such streams together get a quarter of the rate, and each 16 MiB without progress. The bytes are counted.

**Test.** `exit_discards_the_output_of_a_server_within_its_rate`. It failed before the fix.

**Results.** 2.0 Mbit/s, and 4.95 of 5.0 MB counted.

**Cost.** A distant server that writes over 16 MiB before it reads loses the upload of a departed application after 15 minutes.
