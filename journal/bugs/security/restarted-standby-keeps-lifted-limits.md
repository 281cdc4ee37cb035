# A standby whose first run was repeated never lifted the primary's limits

- **Found by** a model tester of the [standby's own limits](standby-drops-own-limits.md), on real processes. That fix had caused it.
- **Symptom.** The first `restore --follow` failed for disjoint prefixes, after it had removed `read` as the primary had. The operator corrected the prefixes and repeated it.
  The primary added `read` again, but the promoted standby refused `read.pem`. A limit that the primary set between two runs of the base stayed likewise.
- **Cause.** The start of a restore applied the primary's restrictions before the standby had recorded its own and their version. The next run took them for the standby's own.
- **Fix.** A standby applies them after its first report, in the same way as later ones, and still before it writes a key.
- **Cost.** A first run that fails there leaves an unfinished standby, which the next `--follow` continues.
- **Test.** `TestStandbyLiftsThePrimarysLimitsAfterRepeatedStarts`.
