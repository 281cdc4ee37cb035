# After a change of the source's leader, routes moved to a disk on which they did not fit

- **Found by** a model that tested the fix for [concurrent imports](../storage/storage-concurrent-imports-fill-disk.md).
- **Symptom.** The source's leader changed between two moves, each of which fit alone. Both were released, their imports stopped, and the target refused every write.
- **Cause.** The target leaves it to a source to add up its own spans. The source had that sum only in its leader's memory.
- **Fix.** Before it compares the sizes, a leader estimates the spans that its state lists as released to that target, unless it knows them. No log entry changes.
- **Test.** `TestNewLeaderCountsThePiecesThatItsGroupHasReleased`. The case on real processes passes too.
- **Cost.** One estimate for each such span and leader.
- **What remains.** For a span that was released during its own import, that estimate omits what is still at the origin. Asking the origin would let its outage
  cancel unrelated moves.
  `TestNewLeaderCountsAPieceThatWasReleasedDuringItsImport` is expected to fail.
