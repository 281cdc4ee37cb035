# A resumed import recreated a key that a client had deleted

- **Found by** the model that [designed the resumption](../../design/resumed-import.md). The guarantees stated it as a limit, although an exact design existed.
- **Symptom.** An import is killed after it has put a key, a client deletes that key, and the resumed run puts it again. On real processes, three kills recreated 2,714 of
  167,090 deleted keys. Only the puts that were in progress are affected. With `--if-absent`, the progress did not even name those.
- **Cause.** The progress file had only the revisions from before those puts. A key that is absent now may be unwritten or deleted, and the run assumed the first.
- **Fix.** The progress also has an idempotency key and a start time for each batch, and each put carries them beside its fencing token, which needs cluster version 5.
  The resumed run repeats them with its conditional put. A record of the first put answers that with a mismatch or the first result, and nothing is written.
  If the saved revision meets an absent key, the put that creates it has a second idempotency key, so a further resumption is exact too.
- **Where nothing can tell.** After the retention, below cluster version 5, and for a table file whose outcome is forgotten, the run replaces only keys that still have their saved revision.
  It writes the lines of absent keys to a file, stores all else, and fails with that file's name. The batch stays in the progress, so a rerun does not guess either.
- **Not chosen.** One record for a transaction of many puts: its steps take no fencing token. The groups' logs of removals are bounded and not replicated.
  Skipping absent keys loses those that were never written, and reporting them always would stop nearly every resumption.
- **Cost.** A second record for each put, until the retention ends. An import of 500,000 existing keys (52 MiB, all as puts) into two groups, measured alternately on a busy host:
  3.8, 2.9 and 2.9 s before, and 5.9, 4.7 and 4.6 s after. Table files are unchanged. A late resumption may need the operator's decision, where it used to succeed.
  A tester's 2 million keys in a feed, on one group with `--memory-mib 256`, took 8.9 and 6.1 s before, and 13.0 and 14.4 s after. A second import of them within the retention
  took 8.6 and 7.9 s before, and 20.4 and 23.7 s after. The nodes stayed within their budget.
- **Tests.** `TestResumedImportRecreatesNoDeletedKey` (the model) and `TestResumedImportKeepsDeletesOrReportsUnknownLines`. On real processes, no key was recreated
  or lost: with three kills, with `--if-absent`, with moves and killed nodes in between, and after the retention.
