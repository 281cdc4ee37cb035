# `TestSlowPipelineAppliesOnce` got EOF on a slow host

- **Found by** a model that searched for intermittent tests: 2 of 14 runs with the race detector, four copies on two cores.
- **Cause,** from reading: the refusal of a resend ended after 10 s of real time, and the test's 10,001 commands took longer.
- **Fix.** The mechanism and the test are [removed](../redis/resend-recognition-fails-other-calls.md). The tests of its successor, in `abort_test.go`, run on a manual clock.

The other tests with real libraries also asserted speed, and `skipAfterHostTimeout` hid their failures by the load average. Each is now two tests:

| What is checked | With real libraries, whose timeouts no stall reaches | On a manual clock |
| --- | --- | --- |
| A fault causes no more resends than with Valkey | `TestResendsAgainstValkey`, which skips nothing, and now runs with the race detector too | `TestShutdownDelaysNoReplyBeyondAShortTimeout` |
| A slow pipeline ends in time, and is not resent | `TestLibrariesDoNotResendAnAbortedPipeline` | `TestPipelineIsAbortedBeforeItsClientsTimeout` |
| A faulty group causes no resend | `TestFaultyGroup` | `TestStalledCommandIsAnsweredBeforeEachDefaultTimeout` |

`TestCombinedCommands` bounds the round trips of the mixed pipelines, which the comparison with Valkey used to bound by 2 s.
