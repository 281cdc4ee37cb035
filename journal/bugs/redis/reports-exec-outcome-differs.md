# EXEC committed after a malformed subcommand, and aborted after GETEX

- **Found by** a model that tried the bug reports of similar servers.
- **Symptom.** `CONFIG GET` without an argument was queued. `GETEX key PERSIST` of a key without an expiry failed a `WATCH`.
- **Cause.** Only the subcommands of `SCRIPT` were checked before they were queued. `GETEX` lacked the condition of `PERSIST`, and
  so wrote a new revision.
- **Fix.** One table has the subcommands of `SCRIPT`, `CONFIG` and `COMMAND`. `GETEX` has the condition.
- **Test.** `TestExecOutcomes`.
- **Cost.** None.
