# An error in the handler of `xpcall` ended the script

- **Found by** a model that tried other projects' bug reports.
- **Symptom.** The script committed only its earlier writes.
- **Cause.** The handler ran unprotected.
- **Fix.** The handler receives its own errors, up to 200 times, and then `xpcall` returns "error in error handling".
- **Test.** `TestScriptsMatchARealServer`.
- **Cost.** None.
