# Moves from several groups filled their target's disks

- **Found by** a model that tested the fix for [a single import](handoff-import-fills-disk.md).
- **Symptom.** Three routes of 138 MiB moved at once to disks of 400 MiB, and an application read each key. The disks filled
  completely, and the group stopped answering for its own keys too. Clients' writes during one move came close to the same.
- **Cause.** The target offered the same space to each source, and did not keep it from writes. Fetches and pulls had no limit.
- **Fix.** The answer to Release states the span's size. The target subtracts what other sources have yet to send from its offer, makes
  one offer at a time while it has under 16 GiB, and refuses writes that would take the space of running imports. Fetches and pulls
  pause at the log's reserve, so the group's other keys and its deletes keep working.
- **Tests.** `TestRoutesOfSeveralSourcesShareTheSpaceOfTheirTarget`, `TestPullsLeaveTheLastReserveToTheLog`,
  `TestTargetRefusesWritesThatWouldTakeTheSpaceOfAnImport`.
- **Cost.** Most Releases of a large store now follow an estimate of the span's size. On a small disk, one may wait for another source's answer.
- **What remains.** Only the leader that acquired a span knows its size, and only until the span is cut. If the disk fills after that, or another
  program fills it, the keys that are not imported wait for space. Serving them without an import would end that, and was not tried.

## Open: `full-target-blocks-moved-keys`

That wait is a bug, because the source still has the keys. An import that pauses for [small followers](followers-fill-their-disks.md) has the same effect. `TestMovedKeyIsReadableOnAFullTarget` is expected to fail.
