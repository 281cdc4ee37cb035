# A model filled the disk with the log of `go test`

- **Found by** a look at a disk that was filling.
- **Symptom.** The full suite of the package `recovery` wrote 3 to 7 GB to a temporary directory, and as much to the build cache, unless it ran with `-count=1`, as CI does.
- **Cause.** The search of former configurations read `HOLLOWBROOK_FULL_TESTS` for each state. `go test` logs each read of the environment, for its cache of results.
- **Fix.** The search reads it once. No test checks the size of that log.
- **Cost.** None.
