# SCAN MATCH differed from Valkey's in two cases

- **Found by** a model that read the gateway's code.
- **Symptom.** A class such as `[a-\xff]` matched other bytes, and `**` matched the empty key.
- **Cause.** Valkey on x86-64 compares the ends of a range as signed bytes, and matches the empty key only with `*`.
- **Fix.** `matchGlob` does the same.
- **Test.** `TestGlobEdgeCases`.
- **Cost.** None.
