# After `break`, a closure read another variable

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A script overwrote the wrong key.
- **Cause.** gopher-lua did not close the upvalues of the blocks between a `break` and its loop.
- **Fix.** The new evaluator; see [the jump bug](redis-script-jump-crashes-gateway.md). Each declaration of a captured local creates its own cell, so nothing needs closing.
- **Test.** `TestScriptsMatchARealServer` and the generated programs.
- **Cost.** That of the evaluator.
