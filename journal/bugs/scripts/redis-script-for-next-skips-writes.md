# `for k, v in next, t` skipped elements

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A script replied success without its writes.
- **Cause.** gopher-lua left an old value in the loop's control register.
- **Fix.** The new evaluator; see [the jump bug](redis-script-jump-crashes-gateway.md).
- **Test.** `TestScriptsMatchARealServer` and the generated programs.
- **Cost.** That of the evaluator.
