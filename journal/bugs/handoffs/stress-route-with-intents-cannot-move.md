# A route with over 20 MiB of intents could not move

- **Found by** a model that tested limits.
- **Symptom.** Each move of a merged route with 24 MiB of intents was cancelled after 10 s, and the error blamed the healthy target.
- **Cause.** A release record had all intents and commit records of its span and must fit one log entry, so the source refused the Release.
- **Fix.** From cluster version 3, such a record only counts them. The target imports them in parts of 1 MiB while it is
  prepared, and then proposes Acquire.
- **Why that is safe.** No transition of ownership changes, so the models of the handoff still describe it. A released span is frozen,
  so every replica of the source numbers the items alike. A part applies only in phase Prepared at its generation, where no
  operation, resolver or backup uses the span. Acquire is rejected unless the target has exactly the counted items.
- **Rejected.** A higher limit: merges add up the tables of any number of groups. Refusing the merge: the catalog does not know the intents.
- **Tests.** `TestIntentsOfTwoFullTablesMoveInParts`, `TestOmittedTransactionsAreImportedBeforeAcquire`.
- **Cost.** The keys of such a route pause until all parts are committed. A new section of the release record, and a new kind of import.
