# The replies of `EXEC` took a gateway to ten times its memory

- **Found by** a model tester of the clients.
- **Symptom.** 200 connections each queued 1,024 `COMMAND`s, sent `EXEC` and read nothing. A gateway with `--memory-mib 64` reached 657 MiB, and other clients' transactions failed.
- **Cause.** A reply that depends on no operation was counted only once it was complete, and then copied to the output. A job could likewise build 4.25 MiB, and each pipeline twice 128 KiB, without a reservation.
- **Fix.** From 16 KiB on, a reply reserves its growth after each element: in `EXEC`, in a job, in `COMMAND INFO` and in `PUBSUB CHANNELS`. That precedes the submission of any write, so a refusal is true.
  Large replies are not copied. While memory is short, a pipeline flushes at 4 KiB. The list of a transaction's queued commands is counted.
- **Options.** A reply does not wait for memory, because the waiting ones would hold what each needs. A fixed limit for `EXEC` would refuse work that fits, and bounds nothing across connections.
- **Wrong guess.** A floor near 274 MiB of 256 remained in every case below. It was the program's code, for which the runtime's limit left 26 MiB. It now leaves 48 MiB, or a quarter if that is less.
- **Cost.** A gateway of 65 to 480 MiB collects garbage sooner; its throughput was not measured. While memory is short, pipelines make more system calls.
- **Tests.** `TestLargeReplyIsRefusedBeforeItsWritesApply`, `TestJobReservesItsReplyWhileItRuns`, `TestPipelineOfLargeRepliesIsAnsweredWhileMemoryIsShort`.

The peak resident size in MiB within 10 s, for 2,000 connections that read nothing and `--memory-mib 256`. Measured once each on a busy machine: three cores, shared with the cluster and with tests.

| Each connection sends | Before | After, with 26 MiB for code | After |
| --- | --- | --- | --- |
| `EXEC` of 700 `COMMAND`s | 585 | 273 | 305 |
| The same with a script, so as a job | 479 | 314 | 297 |
| A pipeline of 1,400 `COMMAND`s | 387 | 275 | 252 |
| `COMMAND INFO` with 6,000 names | 564 | 273 | 253 |
| Two scripts that return 4 MB | 278 | 274 | 257 |

The first two rows still exceeded the budget by up to a fifth.
Some small transactions of another client timed out meanwhile, both before and after; none was refused for memory afterwards.
`PUBSUB CHANNELS` still collects the names of all gateways before it reserves its reply.

## Garbage

The runtime's limit does not stop allocation, and `append` grows a large buffer by a quarter, before its reservation. So a reply left four times its size as garbage. It now reserves first, and doubles, by at most 2 MiB.
The list of the queued commands also stays counted while the reply is built. Peak resident sizes in MiB, measured on four busy cores:

| Form | 200 connections, 64 MiB | 2,000 connections, 256 MiB |
| --- | --- | --- |
| Before | 109, 110, 109 | 344 |
| The list stays counted | 109, 103 | 310 |
| That, and `COMMAND` sorts its names once, which only makes garbage faster | 137 | 333, 330 |
| That, and growth waits for a forced collection above the runtime's limit | 120 | 287 |
| **The list stays counted, and the buffer doubles** | 92, 93 | 250 |

**Open, as `gateway-exceeds-small-memory`.** 49 of those 92 MiB are the pages of the program's file, which an idle gateway has too, and which the kernel shares and can drop. Below 192 MiB the runtime's limit leaves them only a quarter.
At 64 MiB, subtracting them would leave 16 MiB, less than two of the largest chains need. A higher minimum would stop gateways that run today.

**Tests.** `TestLargeReplyLeavesLittleGarbage`, `TestReplyOfExecCannotUseTheMemoryOfItsCommands`. `TestSmallestGatewayHasMemoryForItsCode` is marked as expected to fail.
