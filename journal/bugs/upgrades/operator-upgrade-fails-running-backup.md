# A rolling upgrade made a running backup fail

- **Found by** a model that tested the operator's tools.
- **Symptom.** The new build refused the pins of release 0.1.0, and the backup failed after two minutes.
- **Cause.** The fix for damaged pins required a checksum that those pins lack.
- **Fix.** A pin without a checksum is accepted if its manifest consists of whole, undamaged records.
- **Test.** `TestPinOfThePreviousReleaseOpens` and `TestDamagedPinManifestIsRefused`.
- **Cost.** In a pin of release 0.1.0, a manifest that is cut off exactly between two records is not noticed.
