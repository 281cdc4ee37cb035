# A pipeline of a few large commands exceeded the timeout

- **Found by** a model that reran the history checker after the [fix for short pipelines](redis-short-pipeline-exceeds-timeout.md).
- **Symptom.** 13 commands, of which two had over 128 keys, got their replies after 1.85 s, with a timeout of 1.5 s. No reply is wrong.
- **Cause.** Beyond 2 KiB of commands or 128 KiB of replies, a pipeline counted as a bulk load. Each batch that succeeds within half of
  the timeout postpones the deadline of the later ones. So does the wait of a repeat for large values behind such a batch.
- **Rejected on paper.** A higher limit in bytes: 16 KiB can be 700 commands that run in turn, which would expire on a healthy cluster.
  One deadline for the first batches of every backlog: [bulk loads of `MSET`s](redis-mset-bulk-load-expires.md) would expire again.
- **Fix.** The gateway reads ahead and counts the commands before the first one runs. Up to 16 commands of up to 256 KiB in all are a short
  pipeline too, and share one deadline.
- **Corrected.** The first version also read ahead within the first command. A single command of up to 256 KiB then got its buffer without the
  reservation for large commands, and the case of [the discarded `WATCH`](review-discarded-watch-commits.md) no longer reached its refusal.
- **Tests.** `TestPipelineOfFewLargeCommandsHasOneDeadline`, `TestIncompleteFirstCommandIsNotReadAhead`.
- **Cost.** If such a pipeline needs more than the timeout on a slow cluster, its last commands fail instead of succeeding late. The headers of up to
  17 commands are parsed again, and again for each doubling of the buffer.
- **Second fix.** The commands are counted again once a first command of over 2 KiB is complete, and so has its memory. The test is `TestPipelineWithALargeFirstCommandHasOneDeadline`.
- **Open.** A pipeline with more commands or 128 KiB of replies counts as a bulk load. Its start has the same bytes as that of one, and a load that takes
  longer than the timeout cannot both succeed and end within it. `TestLongPipelineHasOneDeadline` is expected to fail.
