# A force-recovered catalog answered before it had noticed the recovery

- **Found by** a model whose test of `restore --abandon` failed with a conflict.
- **Symptom.** For up to 100 ms, the catalog reported the restore epoch from before the recovery, so an abandon failed. By the code, route changes were not held either; no simulation reached that.
- **Cause.** The state records a recovery when it applies the next command. The leader had planned and checked that command against the state before it.
- **Fix.** Such a leader first commits an empty command, and until then serves no call and runs no round, as before `init`.
- **Test.** `TestForcedCatalogNoticesItsRecoveryBeforeItsFirstCall`.
- **Cost.** One commit after each forced recovery.
