# SIGTERM cut a pipeline that paused for 0.45 s

- **Found by** a model that tested the clients.
- **Symptom.** During a shutdown, go-redis applied 1,024 of 2,000 `INCR`s twice if the network delayed the rest by 420 to 480 ms.
- **Cause.** The gateway [closes](redis-sigterm-cuts-pipeline-between-writes.md) when input follows its reply at once, twice in
  a row. The start of the pipeline supplied the first time, and the pause before the second reply was halved to 375 ms.
- **Fix.** That pause grows to 1 s instead. No pause below 750 ms now ends in a close.
- **Test.** `TestShutdownCutsNoPipelineAtAShortPause`.
- **Cost.** One round trip of a shutdown takes up to 1.1 s instead of 0.5 s.
- **A test met the open case by chance.** `TestShutdownClosesOnlyBetweenPipelines` had a timeout of 10 ms, so its gaps of 5 ms were
  pauses, and it failed once on a busy machine. It now has the default timeout and the same gaps.

## The gateway's own stall counted as the client's pause

- **Found by** the model that fixed the next case, by reading the code.
- **Symptom.** A gateway that was stopped for 1.3 s during its shutdown cut 2 of 6 pipelines whose client had paused for only 60 ms.
- **Cause.** A read whose deadline has passed times out although input is waiting. The gateway released its reply, and took that input for the answer.
- **Fix.** It looks for input before it records a pause, and takes the time of a release before the write. None of 6 was cut.
- **Test.** `TestWaitingInputIsNoPause`.
- **Cost.** None.

## A pause of 1.0 to 1.1 s, with go-redis

- **Symptom.** A pause that ended in the 100 ms after the second release still looked like a new pipeline. 100 of 2,000 `INCR`s applied twice in 3 of 3 runs.
- **Fix.** Only the client knows where its pipeline begins, so it decides. Instead of the close, go-redis gets `READONLY not applied` for all further
  commands. If that is the first reply of a pipeline, it closes the connection and sends the pipeline elsewhere. Otherwise it reports those errors,
  and resends nothing. Nothing applied twice in the same runs.
- **Test.** `TestShutdownMakesGoRedisResendNothingThatApplied`.
- **Cost.** The rest of such a pipeline fails. 24 busy clients had as many errors as before, 24 to 27, which now say `not applied` instead of `EOF`.

## Open

redis-py, and a client that does not name its library, still get the close. redis-py treats an error alike at each position of a pipeline. From 6 s after
the signal, a pause of 0.75 s also closes a connection of any of these clients, go-redis included.

No complete fix exists. A client that has ended its pipeline and one that pauses within it can send the same bytes at the same times, so a gateway that
ever closes the first also closes the second. One that closes neither never exits, and is killed. The alternatives only move the limit:

- **Tried: pauses that do not shrink with `--timeout`.** The withheld reply then exceeds a client's own short timeout. With `--timeout 200ms` and a
  `ReadTimeout` of 300 ms, 24 clients of go-redis that never paused applied 432 more `INCR`s than were confirmed. With the shorter pauses they applied none.
- **Tried: no release of the withheld byte for redis-py,** which has no default timeout, until the close 6 s after the signal. With `socket_timeout=5`, each of 8 clients
  that never paused then applied an `INCR` twice. With the releases, none did.
- **Rejected on paper: no close at prompt input.** A busy client would be closed at its first pause from 6 s after the signal, which cuts more pipelines.
- **Rejected on paper: refusing all commands for 6 s before the close.** That tolerates pauses of up to 6 s. But each restart would fail the commands of
  each busy client of redis-py for that time, and a restart is promised to fail none.

It is a [stated limit](../../../docs/reference/guarantees.md#resends-of-redis-clients), which `TestShutdownClosesAtTheSecondPromptInput` and `TestShutdownPauseFollowsAShortTimeout` show.
