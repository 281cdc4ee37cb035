# Tests whose verdict depended on the host

## Problem

Two tests failed in one run of `.ci/run` on a saturated host, and each earlier failure had been another test.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestTimeFollowsTheWritesOfUndeclaredKeys` | The store had a fixed time, but a round's instant advances with the real monotonic clock | All tests of a combiner run under `synctest` |
| `TestWhileRangesMove/differential` | The dozens of round trips of a short pipeline share one timeout of 1.5 s | A long timeout, and `TestMovesExpireNoShortPipelineOfALoneClient` for the default |

The first guess for the second was a livelock of a transaction with moves. These are the durations of 501 short pipelines of that test
(measured, one run each, at load averages of 110 and 210 on 32 cores):

| Build | With moves: p99, longest | Without moves: p99, longest |
| --- | --- | --- |
| Plain | 39 ms, 55 ms | 28 ms, 39 ms |
| Race detector | 169 ms, 253 ms | 61 ms, 80 ms |

In 30 simulated runs of 40 moves, the longest pipeline of 16 scripts took 234 ms. Stopping all processes for up to 2 s reproduced a failure of the test.

## The search

| Method | Found |
| --- | --- |
| `SIGSTOP` for up to 3.5 s, every few seconds, of a test's process, of a third of its children, or of all | Default timeouts in the recipes, `TestFaultyGroup` and the last read of the comparisons with Valkey. A mean over 4 s in `TestOverloadedGroup`. A pause that ended 0.15 s before a client's timeout. A restore that did not pre-split, because a group's report was late |
| Hundreds of repetitions of the combiner's tests, and 2 to 300 of the quick tests of 77 other packages | `TestDepartedCallerGoesLastAndStillRuns`: `synctest` fixes the time, but not the order of runnable goroutines |
| Two runs of the simulations of 15 packages, with the world's fingerprint after each 1,000 events | One test diverged, because logins were closed in the order of a map |
| The property tests with 3,000 to 10,000 cases, instead of 100 | Nothing |
| Reading | `Pause` returned before its signal took effect. Ports were closed before their servers bound them |
| Six race-built clusters on two busy cores | Only failures of a host that is too slow for any timeout |

## What remains

`TestResendsAgainstValkey` and `TestFaultyGroup` checked the default timeouts themselves, until [those checks moved to a manual clock](refusal-outlasts-its-test.md).

Two dependencies were found by reading, and never seen to fail a run. `testShards` needs both shards to be ready within 4 s. `TestWhileRangesMove` starts its subtests in the order of a map,
so their overlap with the differential varies.

## A resend that arrived before its timeout

`TestSlowPipelineAppliesOnceWithoutAClose` failed in CI, and in 2 of 24 repetitions. It set the first attempt's `timeoutTime` to the present and resent at once. The gateway dates a pipeline by
the kernel's age of its input, which a trace showed in steps of 4 ms, so the resend could seem to precede that time. A client's timeout ends `transitMargin`, 500 ms, after `timeoutTime`.
The test now has that margin, and passed 96 of 96 repetitions.

## A check without time for its second probe

`TestBlockedPipelineWithAWriteIsNotClosed` failed once under the race detector: its only connection was refused as a resend. A check can query its own connection's record, which counts as open after two
probes 25 ms apart. The test's timeout of 1 ms left the check 1.25 ms, so a late first probe ended it undecided. Pauses of the client did not reproduce that; a delay of 3 ms in the check did.
A check now has at least 250 ms, which changes nothing for timeouts of 200 ms or more.

## A kill after a recovery's last step

`TestForcedRecoveryOfTheCatalogAndASourceSurvivesKills` failed once. By the logs, a run of `force-recover` was killed after the plan was installed and before it printed its result.
Each repeat rightly said that the group needs no recovery, which the test did not accept. It now does; its later steps verify the recovery.
