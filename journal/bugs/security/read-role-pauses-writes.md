# The read role could pause a group's writes for a fifth of the time

- **Found by** a model that read the code.
- **Symptom.** Repeated attempts at a backup paused writes for up to 100 ms, twice a second.
- **Cause.** The read role may take a backup, and only that one limit applied to it.
- **Fix.** A leader gives the read role 2 s of pauses, and then a hundredth of the time. Other roles do not share that
  budget. A consistent instant needs the pause, so only refusing backups to the read role would remove the rest, and
  that would break documented use.
- **Test.** `TestReadRolePausesWritesForAHundredthOfTheTime`.
- **Cost.** After about 24 failed attempts, a backup with the read role gets one attempt every 10 s. One pause still
  delays writes by up to 100 ms.
- **Later.** With [users](../../design/named-users.md), taking backups is a role of its own, which has that budget. The role read cannot
  pause at all. `read.pem` keeps the role backup until an operator lowers it. `TestOnlyTheBackupRolePausesWrites`.
  So the bug stays open by default, which `TestReadRolesBackupDelaysNoWrite` shows.
- **Tried, not kept.** The role read as the default of `read.pem`. Backups with that certificate are documented, and would fail from the upgrade on, which is worse than a bounded pause.
  `TestOnlySupersededRestrictionsAreLifted` failed, and `TestReadRolesBackupDelaysNoWrite` still saw the pause; the reason for that was not traced.
  Lowering it only in new clusters was not built: a restore widens no limit, so the backups of a restored cluster would fail instead.
- **Second attempt.** The test's process had no user, so it had the role's login without limits, whatever the default. It now logs in as `read`, and with the lowered default its pause is denied.
  That default is still not kept. An upgrade would end the scheduled backups of everyone who missed the step, and old and new catalog nodes would apply `user update read --rate N` differently.
