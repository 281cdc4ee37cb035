# After a step back of the time, `restore --at` could print a time after a write that it lacked

- **Found by** the model that wrote [the archive's rule for steps back](../../design/archive.md#times), from reading the code. Neither case was shown on real processes.
- **Symptom.** The first write after the step was a transaction that wrote nothing on its anchor's group, or it followed an idle period. In the model, the state of 20 s lacked a write at 17 s.
- **Cause.** A cut's time is limited by the events that it lacks. The events of a Finish had the time of that entry, not of the commit. And a segment's name showed only events with a lead,
  which a write after an idle period does not have.
- **Fix.** A commit without an event records a time marker in the feeds of archives, if its log time is ahead of its cluster time. A log segment's name has its first stamp's time,
  which limits `--at` and ordinary points.

| Option | Why not |
| --- | --- |
| Send the commit's cluster time with the Finish | Clients and gateways of release 0.3.0 coordinate too, and would not pass it on |
| Use the time of the prepare | The step can lie between the prepare and the commit |
| Limit the latest state by the first stamps too | A write that is in flight at a segment's end would make a promotion print an earlier time than `archive status` has listed |

- **Tests.** `TestCommitAfterAStepBackStatesItsTimeWithoutAWriteOnItsGroup`, `TestRestoreStatesNoTimeAfterAMissingWriteThatFollowsAnIdlePeriod`, `TestWindowKeepsOnlyTheTimeOfATimeMarker`.
- **Cost.** A marker has about 10 bytes and the anchor's key. In the last segment of a shard, `--at` can print a time that is up to a segment earlier. After such a step it can refuse a time that `archive status` lists.
- **What no archive can show.** A shard whose archiver has not recorded since the step has the same objects as without a step. A repeated time then selects its first occurrence.
