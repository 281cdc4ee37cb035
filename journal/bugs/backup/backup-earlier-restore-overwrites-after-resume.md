# A suspended restore overwrote acknowledged writes after its resumption

- **Found by** a model that tested backups.
- **Symptom.** A restore was suspended, `restore --resume` finished, and an application wrote. The first process then
  brought back all 200 changed keys, and exited with 0.
- **Cause.** The catalog stored only the manifest's hash, so it admitted a second writer, and the puts of the first were
  unconditional.
- **Fix.** Each run takes the next epoch from the catalog by a compare-and-swap, and only the latest can finish. Its
  puts carry that epoch as a fencing token. A group remembers the highest, passes it on with every move, and refuses
  lower ones. A resumed run puts every key again, so the owner of each has its epoch before it finishes.
- **Other attempts.** A lease was dropped on paper: a process can pause between its check and its put. Conditional puts
  do not protect a deleted key.
- **Test.** `TestSuspendedRestoreWritesNothingAfterItsResumption`, `TestOnlyTheLatestRunFinishesARestore` and
  `TestFenceSurvivesMovesRestartsAndManyImports`.
- **Cost.** A new option of a put, and a new section in checkpoints and release records, from cluster version 3.
