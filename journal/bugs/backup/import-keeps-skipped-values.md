# `import --if-absent` kept the values that it skipped in memory

- **Found by** a model that read the code.
- **Symptom.** Each failed condition returned the existing value, of up to 1 MiB, and up to 8,192 puts were in progress.
  `restore --resume` did the same.
- **Cause.** The writer bounds only the size of its own records.
- **Fix.** Its puts ask for no value.
- **Test.** `TestSkippedPutReturnsNoExistingValue`. The command's memory was not measured.
- **Cost.** None.
