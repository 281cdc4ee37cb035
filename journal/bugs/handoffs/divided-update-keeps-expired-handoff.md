# A target with over 4 MiB of routes kept a cancelled handoff

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** The target of a cancelled move is down until the range has moved elsewhere, its source has been drained, and the catalog's history has expired. It then stays prepared,
  and repeats its call to the drained source. It serves nothing of that range.
- **Cause.** It [aborts such a handoff](handoff-calls-drained-source.md) only if a list of all its routes omits it, and it gets its routes in steps instead.
- **At first not fixed.** The last step looks like any other update, so the target must abort on every newer directive that omits the handoff. A catalog that issues versions
  again can omit a handoff that the source has released, and a wrong Abort leaves that range without an owner.
- **Fix.** A [lineage](../../design/catalog-lineage.md) excludes such a catalog, so any newer directive with one proves the end of a handoff that it omits.
- **Test.** `TestExpiredHandoffEndsOnATargetWithDividedRouteUpdates`.
