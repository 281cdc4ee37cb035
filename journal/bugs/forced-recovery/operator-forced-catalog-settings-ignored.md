# operator-forced-catalog-settings-ignored

A model that tested the operator's tools found it. After `force-recover catalog` had lost some changes of the settings, the groups ignored
a new idempotency retention, and a repeat applied twice.

**Cause.** A group takes only settings with a higher revision. The recovery raised every counter but that one.

**Fix.** Revisions that derive from the term, which another fix had introduced meanwhile, made a later change take effect. Two cases remained:
without a later change the groups kept a lost retention that `settings` did not show, and a second recovery from an equally old disk
can have a lower term than the first one's history. The recovery now raises the revision to a bound that follows the time, so the groups take the catalog's
settings at once. It also assumes that the retention has been at its minimum, because backups record the shortest one.

**Test.** `TestGroupsTakeTheSettingsOfAForcedCatalog`, which fails without the fix. The original reproduction passes.

**Cost.** After a restore of any later backup of that cluster, a repeat whose first attempt preceded the backup by over a second, and whose
record the backup lacks, is refused if it states its first attempt.
