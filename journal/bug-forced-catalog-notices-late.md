# A force-recovered catalog took commands before it had noticed the recovery

- **Found by** a model whose test of `restore --abandon` failed with a conflict. The simulation showed the split.
- **Symptom.** For up to 100 ms, the catalog accepted the split of a route whose move it had lost. An abandon in that time failed.
- **Cause.** The state records a recovery when it applies the next command. The leader had planned and checked that command against the state before it.
- **Fix.** Such a leader first commits an empty command, and until then serves no call and runs no round, as before `init`.
- **Test.** `TestForcedCatalogNoticesItsRecoveryBeforeItsFirstCall`.
- **Cost.** One commit after each forced recovery.
