# A pipeline of a few large commands can exceed the timeout (open)

- **Found by** a model that reran the history checker after the [fix for short pipelines](bug-redis-short-pipeline-exceeds-timeout.md).
- **Symptom.** 13 commands, of which two had over 128 keys, got their replies after 1.85 s, with a timeout of 1.5 s. No reply is wrong.
- **Cause.** Beyond 2 KiB of commands or 128 KiB of replies, a pipeline counts as a bulk load. Each batch that succeeds within half of
  the timeout postpones the deadline of the later ones. So does the wait of a repeat for large values behind such a batch.
- **Rejected on paper.** A higher limit in bytes: 16 KiB can be 700 commands that run in turn, which would expire on a healthy cluster.
  One deadline for the first batches of every backlog: [bulk loads of `MSET`s](bug-redis-mset-bulk-load-expires.md) would expire again.
- **Not tried.** Reading ahead and counting the commands before the first one runs.
- **Test.** `TestPipelineOfFewLargeCommandsHasOneDeadline` is marked as expected to fail.
