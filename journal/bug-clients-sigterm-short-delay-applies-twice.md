# SIGTERM cut a pipeline that paused for 0.45 s

- **Found by** a model that tested the clients.
- **Symptom.** During a shutdown, go-redis applied 1,024 of 2,000 `INCR`s twice if the network delayed the rest by 420 to 480 ms.
- **Cause.** The gateway [closes](bug-redis-sigterm-cuts-pipeline-between-writes.md) when input follows its reply at once, twice in
  a row. The start of the pipeline supplied the first time, and the pause before the second reply was halved to 375 ms.
- **Fix.** That pause grows to 1 s instead. No pause below 750 ms now ends in a close.
- **Open.** A pause that ends in the 100 ms after that reply still looks like a new pipeline: the protocol does not show whether a
  client has read. Without the rule, a busy client is closed at its first pause of 750 ms from 6 s after the signal, which cuts
  more pipelines, not fewer. A longer pause would reach the 2 s timeout of Jedis.
- **Tests.** `TestShutdownCutsNoPipelineAtAShortPause`. `TestShutdownCutsNoPipelineThatResumesAtAReply` is an expected failure.
- **Cost.** One round trip of a shutdown takes up to 1.1 s instead of 0.5 s.
- **A test met the open case by chance.** `TestShutdownClosesOnlyBetweenPipelines` had a timeout of 10 ms, so its gaps of 5 ms were
  pauses, and it failed once on a busy machine. It now has the default timeout and the same gaps.
  A short timeout still shortens the pause, which `TestShortTimeoutKeepsTheShutdownPause` shows as an expected failure.
