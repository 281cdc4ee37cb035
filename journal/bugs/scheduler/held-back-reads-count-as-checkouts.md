# Reads that clients held back counted as checkouts on the same keys

Found by a model that audited loosened tests. Seed 7151 of the simulator's random sales had shown it, and the simulator had then stopped sending such reports.

**Symptom.** A flood of gets on the seats of checkouts was not spread, because its load seemed to be transactions that a cut would divide. With all gets
reported as held back, the sale served 0.96 of the keys that it serves with the scheduler paused, instead of 2.05 (simulated). Real clients also send some of their gets, so
the error is smaller there. It was not measured on real processes.

**Cause.** A report names only a transaction's anchor, so the sampler counts it as an arrival with a similar key. It ignored whether the two read or write.

**Fix.** A held-back read matches only reads, and a write only writes. Reports already carry that.

**Test.** `TestHeldBackReadsOnTheSeatsOfCheckoutsAreSpread`, with the simulator's `HoldsBackGets`.
