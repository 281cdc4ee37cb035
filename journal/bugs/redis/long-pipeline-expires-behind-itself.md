# A long pipeline with scripts expired behind its own commands

## Problem

On a host with a load of 100 and 32 cores, the pipelines of 400 commands in `TestWhileRangesMove` got `ERR not applied: timed out: the command waited behind others on its keys`
three times. No other client used those keys.

**Two wrong guesses.** A conflict of the pipeline with its own locks was suspected; three instrumented runs of 30 seeds had one repeated commit in all (measured). Then the failure was
taken for the documented rule that stalls add up, and those pipelines moved to a gateway with a long timeout. That change of the test is undone.

In 0.2.0, each change between scripts and plain commands began a batch, with its own deadline. [Combined commands](../../design/pipeline-dependencies.md) share one batch of many
rounds, and three rules still assumed a batch of one round:

1. A turn could end only from its 32nd job on. Jobs that need a round each, because they or their loads take over 20 ms, used up one deadline.
2. A batch counted as a stall from half of the timeout on. A turn adds up to a quarter of that before its last round.
3. After one failed job, such as a script on too many keys, each later turn of the batch counted as a stall.

Measured with 40 × (`EVAL` that computes for 0.1 to 0.2 s, `INCR`) on one key, a healthy cluster of one group and the default timeout. The three builds ran side by side on a busy host, three runs each.

| Build | Commands that succeeded, of 80 | Time |
| --- | --- | --- |
| 0.2.0 | 80, 80, 80 | 6.4–7.4 s |
| With combining | 29, 30, 30; most others got the error above | 2.2 s |
| Fixed | 80, 80, 80 | 4.9–5.4 s |

The second and third rules were found by reading, and their effects were not measured separately. The three failures of the test were not traced, so it is an inference that they had this cause.

## Options

| Option | Outcome |
| --- | --- |
| End a slow turn at any job | Rejected on paper. After a slow load, a round would commit one job. A short pipeline would lose its position in the queue and gain no time |
| Time each round | Rejected on paper. The rounds of a batch run on several goroutines, and have other connections' jobs |
| **In a long pipeline, a slow turn of a batch with a script also ends between two rounds. A batch of several jobs is prompt for three quarters of the timeout. Each turn has its own outcome** | Chosen |

It costs a few comparisons for each job, and one more load for each slow turn. A single round of up to three quarters of the timeout no longer shortens the deadline of later commands.
Batches without a script keep the minimum of 32 jobs, because their postponed jobs would wait for those on a stalled group.

## A stalled job must not end a turn

The first version also postponed a job on a stalled group. The probes that find such a job take a quarter of the timeout, so the turn was always slow, and the job got a new deadline.
Measured twice with 200 × (`EVAL`, `INCR`), one of two groups paused and a timeout of 1.5 s, as the time until the last reply:

| First command on the paused group | No turn ends between rounds | First version | A stalled job keeps its deadline |
| --- | --- | --- | --- |
| 11th to 49th | 1.5 s | 1.9 s | 1.5 s |
| 79th | 1.9 s | 2.3 s | 1.9 s |
| 199th or 399th | 2.3 s | 2.7 s | 2.3 s |

The remaining excess is a case of `redis-large-pipeline-exceeds-timeout`. By the code, a turn that ends at its 32nd job leaves the next one to repeat the probes.

Tests: `TestSlowRoundsOfALongPipelineNeverExpire`, `TestStalledJobKeepsItsDeadline`, `TestPromptRoundsOfATurnAreNoStall` and `TestFailedJobMakesNoLaterTurnAStall`.
