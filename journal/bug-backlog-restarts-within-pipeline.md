# The limit of a go-redis pipeline restarts within it

- **Found by** a model that tested the gateway, with overlapping pipelines of 40,000 commands of 64 bytes each.
- **Symptom.** A pipeline can outlast the timeout of go-redis, which resends it, so its first commands apply again.
- **Cause.** The protocol does not mark the end of a pipeline. A read that empties the socket and ends between two commands counts as one, and restarts the 4 s.
  In a trace, that happened just after the expiry, when the refusals let the gateway catch up with the sender.
- **Partial fix.** An expired backlog keeps its start if input arrives before its last replies are written. After a read of at least 32 KiB, those replies
  wait up to 100 ms for input. Before, 11 of 40 pipelines applied again; without the wait, 1 of 40; with it, 2 of 120. Those runs are too few to show the wait's effect.
- **Cost.** The last replies of a large expired pipeline take 100 ms longer. In full-duplex mode, commands that arrive while an expired backlog is answered expire too.
  No command expired wrongly in 2 minutes each with and without TLS of single commands, pipelines, large replies, auto-pipelining, full-duplex mode with 200 callers,
  and commands that follow an expired pipeline.
- **Tests.** `TestExpiredPipelineOfGoRedisEndsWithItsLastReply`, `TestUnfinishedBatchKeepsAPipelineOfGoRedisExpired` and `TestOnlyALargeExpiredPipelineWaitsForItsRest`.
- **Open.** A pause still restarts the limit before the expiry, after a smaller read, or if it exceeds 100 ms. The two remaining failures were not traced.
  `TestPauseWithinAPipelineOfGoRedisKeepsItsLimit` is expected to fail.
- **Not adopted.** Keeping the start of every backlog with unwritten replies. A full-duplex stream would then [expire](bug-full-duplex-stream-expires.md)
  whenever its input overlapped its replies for 4 s. Runs of 15 s with 200 and 3,000 callers did not show that.
