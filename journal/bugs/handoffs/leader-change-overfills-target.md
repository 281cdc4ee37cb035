# After a change of the source's leader, routes moved to a disk on which they did not fit

- **Found by** a model that tested the fix for [concurrent imports](../storage/storage-concurrent-imports-fill-disk.md).
- **Symptom.** The source's leader changed between two moves, each of which fit alone. Both were released, their imports stopped, and the target refused every write.
- **Cause.** The target leaves it to a source to add up its own spans. The source had that sum only in its leader's memory.
- **Fix.** Before it compares the sizes, a leader estimates the spans that its state lists as released to that target, unless it knows them. No log entry changes.
- **Test.** `TestNewLeaderCountsThePiecesThatItsGroupHasReleased`. The case on real processes passes too.
- **Cost.** One estimate for each such span and leader.
- **A span that was released during its own import** has a part at its origin, which is asked too if the target offers under 16 GiB
  (`TestNewLeaderCountsAPieceThatWasReleasedDuringItsImport`). An outage of that origin then cancels other moves to the same small disk, which does less harm
  than a target that refuses writes.
