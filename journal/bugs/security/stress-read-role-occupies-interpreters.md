# Scripts of the read role made those of writers fail

- **Found by** a model that tested limits.
- **Symptom.** Beside 64 endless `EVAL_RO`s, most one-line scripts of the write role exceeded their time limit.
- **Cause.** All roles shared the interpreters, the queues of keys and the cache.
- **Fix.** The read role has its own of each (`scriptPool`), with one interpreter for two cores and at least two.
- **Test.** `TestReaderScriptDelaysNoWriter`.
- **Cost.** Readers have a quarter of the interpreters that they had, and a second cache may take 1/32 of `--memory-mib`.
