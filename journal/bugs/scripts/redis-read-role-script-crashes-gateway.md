# One `EVAL_RO` killed the gateway

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A tail call that overflowed the stack ended the process.
- **Cause.** gopher-lua indexed its line table at -1, and again in its recovery.
- **Fix.** The new evaluator; see [the jump bug](redis-script-jump-crashes-gateway.md).
- **Test.** `TestStackOverflowInATailCallIsAnError`.
- **Cost.** That of the evaluator.
