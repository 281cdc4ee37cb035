# Bug: history-watch-absent-key

- **Found by:** a model that checked clients' histories.
- **Symptom:** `EXEC` committed after a watched absent key was created and removed.
- **Cause:** Every absence had revision 0.
- **Fix:** `WATCH` gives the absence a revision in a bounded, replicated table. A write or an eviction removes it. An exhaustive
  model showed that a move must carry the counter and replace the span's watches.
- **Test:** `TestWatchNoticesAnAbsentKeyThatIsCreatedAndRemoved`.
- **Cost:** A log round for such a `WATCH`, and up to 4.5 MiB of state. Applies from cluster version 3.
