# A target with over 4 MiB of routes keeps a cancelled handoff (open)

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** The target of a cancelled move is down until the range has moved elsewhere, its source has been drained, and the catalog's history has expired. It then stays prepared,
  and repeats its call to the drained source. It serves nothing of that range.
- **Cause.** It [aborts such a handoff](handoff-calls-drained-source.md) only if a list of all its routes omits it, and it gets its routes in steps instead.
- **Not fixed.** The last step looks like any other update, so the target would have to abort on every newer directive that omits the handoff. A catalog that was forcibly recovered below
  cluster version 3 issues versions again, and can omit a handoff that the source has released. A wrong Abort leaves that range without an owner, which is worse than the repeated call.
- **Test.** `TestExpiredHandoffEndsOnATargetWithDividedRouteUpdates`, an expected failure.
