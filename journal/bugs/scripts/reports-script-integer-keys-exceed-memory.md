# A table of four six-digit keys exceeded 32 MiB

- **Found by** a model that tried other projects' bug reports.
- **Symptom.** Valid scripts failed for some IDs.
- **Cause.** gopher-lua fills a table's array part up to the highest key.
- **Fix.** The new evaluator; see [the jump bug](redis-script-jump-crashes-gateway.md). An array part is over half full when it is sized. The limit of 262,144 elements is gone.
- **Test.** `TestScriptsMatchARealServer`.
- **Cost.** That of the evaluator.
