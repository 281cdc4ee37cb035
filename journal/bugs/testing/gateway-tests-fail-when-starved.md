# Tests of the gateway failed on a starved machine

**Found by** a run of the tests on an overloaded machine, and by the model that reproduced it. That model ran the tests without a cluster beside about 20
busy processes on one core, and while their process was stopped for up to 2.5 or 4 s at a time.

| Test | Failed runs | Cause | Fix |
| --- | --- | --- | --- |
| `TestConnectionAndIdleLimits` | 5 of 27 | A `GET` timed out, so its connection was idle and rightly evicted | The test blocks the engines |
| `TestBatchesGrowBehindAStall` | 4 of 33 | The input buffer shrank again between the command that grew it and the pipeline | They are sent together |
| `TestShutdownWaitsForAPausedPipelineWithAWrite`, `TestShutdownClosesOnlyBetweenPipelines`, `TestShutdownCutsNoPipelineAtAShortPause` | About 1 of 20 each | Stalls of the test were real pauses of its client | The gateway's clock omits them |
| `TestIdleTimeoutSparesTransactions` | 1 of 24 | The idle timeout passed before the first command was sent or read | It is sent first, and see below |

No assertion or limit has changed. The first two shutdown tests still fail if the gateway's pauses are shortened.

**Tried first.** A parallel test copied 120 MB at once, which a garbage collection has to wait for. It now writes in parts, which does not help a stopped process.

## A stall of the gateway counted as idle time

- **Symptom.** After a stall beyond `--idle-timeout`, the gateway closed a connection whose commands were waiting.
- **Cause.** A read whose deadline has passed times out without looking for input, as in [a shutdown](../redis/clients-sigterm-short-delay-applies-twice.md).
- **Fix.** The gateway looks for input before that close.
- **Test.** `TestIdleTimeoutSparesWaitingInput`.
- **Cost.** None.
