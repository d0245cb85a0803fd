# No alert fired while a majority of the authorities was down

Found by an independent model's test of the operator's tools.

**Cause.** `FinchwayDirectoryStale` tested for no fresh list at all, and no metric had the number of authorities.

**Fix.** `directory_authorities` has it, and the alert fires without a fresh majority. `alerts.test.yml` now has one fresh list of three as its failing case. In the reproduction script the alert fires.
