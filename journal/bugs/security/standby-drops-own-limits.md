# A standby drops its own limits of a built-in user

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The standby's operator limits `write` to `shop/` and removes `read`. The primary limits `write` to `shop/seat/` and removes `read`, and later lifts both.
  After the promotion, `write.pem` writes every key and `read.pem` reads, although a standby [keeps its own restrictions](../../../docs/operate/users.md#backups-and-limits).
- **Cause.** The standby stores only the stricter of the two restrictions. [Lifting](standby-keeps-lifted-limits.md) replaces each field that equals an earlier value of the primary
  by the primary's last value (`backup/relaxations.go`, `replaceFields`). The standby's own value is stored nowhere, so it need not equal the primary's to be lost.
- **Fix.** The catalog stores the standby's own restrictions with its progress. Before it applies a version of the primary's, the standby records each limit that no version which it has
  begun to apply explains. Each user then gets the stricter of its own and the primary's limits.
- **Rejected.** Lifting nothing, which is the [earlier bug](standby-keeps-lifted-limits.md).
- **Cost.** One more entry in the catalog for each change. A command that sets on the standby exactly what the primary has already imposed changes nothing, and so is not kept.
- **Test.** `TestStandbyKeepsItsOwnLimitAfterAStricterOneOfThePrimary`.
