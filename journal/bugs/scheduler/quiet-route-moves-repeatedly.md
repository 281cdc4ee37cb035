# A quiet route moved several times before it merged, and an oversized route had no skip while it moved

- **Found by** a model that tested handoffs, which saw one route move seven times.
- **Cause.** Maintenance looked at one pair of routes at a time. A route that had joined one neighbor's group could be paired with its
  other neighbor first, and moved on. The neighbor could also leave while the route was on its way.
- **Fix.** A route does not move for a merge if it can merge with a neighbor on its own group, or if such a neighbor's size is still unknown.
- **Also.** The pass ignored importing routes, so one over the size limit had no skip. It now gets `handoff_in_progress`.
- **Tests.** `TestQuietRouteMovesOnceBeforeItMerges`, `TestOversizedRouteIsSkippedWhileItIsImported`.
- **Cost.** A move for a merge waits for the import of the route's other neighbor.
