# No backup succeeded after a forced recovery of the catalog had lost a move

- **Found by** a model that reviewed the code and ran the programs.
- **Symptom.** Every key could be read, but each attempt ended with "the ownership at the markers is incomplete".
- **Cause.** An attempt left out the groups for which the catalog listed no route.
- **Fix.** After such an attempt, the next ones include every group that the catalog or a pin names, if it answers. The
  pinned ownership alone still decides whether the backup is whole.
- **Test.** `TestBackupFindsAMoveThatAForcedCatalogHasLost`.
- **Cost.** One more attempt. A group that the catalog has lost is found only at the addresses that its peers last had.
