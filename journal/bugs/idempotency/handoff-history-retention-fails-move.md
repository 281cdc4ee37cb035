# `split`, `move` and `merge` failed once their handoff outlasted the history retention

- **Found by** a model that tested handoffs.
- **Symptom.** With a retention of 5 s, a `merge` exited with "version 4 is not available", and stayed half done.
- **Cause.** Each poll for the handoff's outcome needed the delta of the version that had started it.
- **Fix.** A poll names the catalog version of the previous one, and needs only the unfinished handoffs and the deltas since. The command
  adds up the outcomes.
- **Rejected.** Keeping the delta until its handoff ends: a dead source would then keep all later history, with its keys, beyond the retention.
- **Test.** `TestChangeProgressOutlastsTheHistoryRetention`.
- **Cost.** Two more fields in the call. A command that cannot reach the catalog for longer than the retention still fails, rather than guess.
