# A constructor lost the elements after its 25,550th

- **Found by** a model that tried other projects' bug reports.
- **Symptom.** `#` was 25,550 for 30,000 elements.
- **Cause.** gopher-lua's compiler wrote 0 as the block number of large constructors.
- **Fix.** The new evaluator; see [the jump bug](redis-script-jump-crashes-gateway.md).
- **Test.** `TestScriptsMatchARealServer`.
- **Cost.** That of the evaluator.
