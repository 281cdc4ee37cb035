# A short pipeline got its replies after 2.4 s, with a timeout of 1.5 s

- **Found by** models that checked clients' histories on a busy machine. It repeated under a light load, while a thread that slept
  on each core woke at most 14 ms late, so starved cores do not explain it.
- **Symptom.** One group elects a leader, and another then stalls. With the group of `a` paused for 0.65 s and that of `z` throughout,
  `APPEND a 1`, `GET z` took 2.16 s. Without the first pause it took 1.51 s.
- **Causes.**
  1. The wait for a batch that succeeds within half of the timeout did not count for later commands. That rule is for bulk loads,
     but it applied to every pipeline.
  2. A command whose values exceed their limit runs again with memory reserved, and that attempt got a new timeout. This was found in
     the code, after an `MGET` among large values had no reply for 2.8 s.
- **Fix.** Up to 2 KiB that one read gets, with no backlog before or after them, expire one timeout after that read. The example
  takes 1.50 s. A repeat gets what the earlier attempts have left.
- **Rejected on paper.** The pipeline's deadline for repeats: a large value on a healthy group would expire behind a stalled command.
  Keeping that deadline after large replies: 1 KiB of `GET`s can return 70 MB, and would expire for a slow reader.
- **Tests.** `TestShortPipelineHasOneDeadline`, `TestRepeatForLargeValueGetsNoNewTimeout`.
- **Cost.** If a short pipeline needs more than the timeout on a slow cluster, its last commands fail instead of succeeding late.
- **Still open.** [Larger pipelines](redis-large-pipeline-exceeds-timeout.md).
