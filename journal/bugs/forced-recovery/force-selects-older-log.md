# `node force-recover` continued an older log than a running replica had

- **Found by** a model, while it read a trace of the membership search, and confirmed on real processes.
- **Symptom.** A replica was down and was replaced. The catalog lost that replacement, and the group its two other replicas. The command forced the replaced replica, although
  its successor was running with later acknowledged writes. The successor was stopped as left out, and the key had its old value.
- **Cause.** The command forced the first address that accepted. A replica refuses if a member has a newer log, but it does not know the members that joined after its own log ends.
- **Fix.** The command previews all addresses at once, and forces the highest term and index.
- **Test.** `TestForceRecoverContinuesTheNewestLog`.
- **Cost.** None. The previews take 1 s together instead of 1 s each.
