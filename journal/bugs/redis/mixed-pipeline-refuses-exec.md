# A mixed pipeline refuses an EXEC that changes the expiry of large values

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** After about ten commands that depend on each other, a pipeline has `EXPIRE`, `EXISTS` or `DEL` of values with over 4 MiB in all.
- **Symptom.** An `EXEC` of those `EXPIRE`s is refused as too large. `EXISTS` or `DEL` of 50 MB takes a second, and can time out.
- **Cause.** The earlier commands start the combining. A view loads each key's whole value, and commits an `EXPIRE` as a put of that value, which
  counts towards the 4 MiB.
- **Fix.** That of [the shared counters](pipelined-counters-fail-across-gateways.md): such a command loads nothing, and its operations are committed as they are.
- **What remains.** A script, and a command that shares a key with one, still loads whole values.
- **Tests.** `TestCombinedExpiriesOfLargeValuesCommit`, `TestPlainCommandsOfCombinedPipelines`.
