# Placement ignored the limit of a group's routes

- **Found by** a model that reviewed [that limit](../transactions/stress-large-metadata-blocks-rebuild.md).
- **Symptom.** A drain or a relief selected a group at the limit in every round, and the catalog rejected the change each time.
- **Cause.** Only the catalog's state machine knew the limit.
- **Fix.** The catalog keeps the size of each group's routes. A group within 1 MiB of the limit is no target, and `group drain` refuses if the
  routes do not fit on the others. A full group drains its lightest routes first, because the cut of a heavy one needs room on the source too.
- **Tests.** `TestGroupAtTheRouteLimitIsNoTarget`, `TestDrainOfAGroupAtTheRouteLimitBeginsWithoutACut`, `TestGroupRouteBytesEqualThoseOfARestoredCatalog`.
- **Cost.** None. A hot route of a group at the limit is not cut; the decision log has a `rejected` skip with the reason.
