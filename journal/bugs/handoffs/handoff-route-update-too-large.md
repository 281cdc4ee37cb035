# A group that had missed over 32 MiB of route changes never applied another

- **Found by** a model that tested handoffs.
- **Symptom.** After 6,000 cuts of 4 KiB while a group was paused, every move to it was cancelled, also after a restart.
- **Cause.** All missed routes formed one directive and one log entry.
- **Fix.** From cluster version 3, the catalog divides an update of over 4 MiB into steps by generation. A step has every current route
  up to its version, which is all that a group's route version promises, so neither side stores other progress, and the log entry is
  the one that existed. Each step has all pieces of a superseded handoff, because an importing span must not shrink without a new
  generation. The catalog limits the two parts that no step can divide: the routes of one version, and those in handoffs.
- **Failed attempt.** A limit of 8 MiB for a group's routes, without steps. It refused splits that release 0.1.0 had served well,
  and did not help a group that was already beyond 32 MiB.
- **Tests.** `TestGroupAppliesMoreMissedRoutesThanFitInALogEntry`, `TestLargeRouteUpdateIsDividedFromClusterVersion3`,
  `TestIndivisiblePartsOfARouteUpdateAreLimited`, `TestRouteUpdateOmitsManyCutsOfSpansThatHaveLeftTheGroup`, and the model
  `TestHandoffsSurviveDividedRouteUpdates`, which delivers steps of one generation in any order.
- **Cost.** A field in the directive, one report for each step, and the two limits.
