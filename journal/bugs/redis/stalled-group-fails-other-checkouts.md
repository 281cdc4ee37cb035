# While one group was down, checkout scripts on healthy groups kept failing

- **Found by** a model tester of scripts, on real processes.
- **Trigger.** Scripts take from one stock and only increment a buyer's key. The group of some buyers is down.
- **Symptom.** For as long as the outage lasted, whole rounds of the other buyers timed out with that group's error: 49 to 99 scripts after the first 2 s of 20, among 60,000 to 83,000.
  With a `GET` of the buyer's key, none did.
- **Cause.** A round [does not load such a key](../../design/script-counters.md), so no probe keeps its script out of the commit. A request on a silent group should instead be isolated, which had two gaps:
  - At its first missing key, the request moved to the queue that owned the stock, or claimed the stock itself.
  - Only the engine of its connection was asked. A round uses the engine of its first job, so the others did not learn of the silence.
- **Fix.** Such a request [shares a queue only with others like it](short-stall-fails-timed-scripts.md). A silence of 250 ms that any engine of the gateway has seen counts for all connections. A probe ends one that is outdated.
- **What failed.** The second change alone passed its first test, whose script began with the buyer's key, and changed nothing on real processes: 40 to 126 late failures.
  The first alone left 94 if each script of the stalled buyers came on a new connection.
- **Result.** No failure after the first 2 s in three runs of 15 s (measured, three gateways of eight engines, shared machine).
- **Cost.** An atomic load for each engine and listed key of a combined command. Scripts that arrive before the silence is known still fail with their round.
- **Test.** `TestScriptOnAGroupThatAnotherEngineFindsSilentDelaysNoOtherScript` fails without either change.
