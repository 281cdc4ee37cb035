# An import into a prepared range gave one group up to three quarters of it

- **Found by** a model tester of the operator's tools, on real processes: 19 of 30 ranges had a group with half of the keys or more.
- **Cause.** An import or a restore cuts every empty range. A cut moves keys only up to the next existing boundary, and the sampled cuts lay a few keys before or after the prepared ones.
- **Fix.** A pinned route gets no cut. Each other existing boundary gets one, so that its route follows the piece that contains it.
- **Rejected.** The second part alone: a small import has fewer pieces than the operator has prepared, and prefers groups by their bytes, not by their load.
  No split at all if any route is pinned: a load of all events would stay on one group because of one sale.
- **Tests.** `TestImportKeepsAPreparedRangeBalanced`, `TestImportPlacesItsPiecesAcrossExistingBoundaries`.
- **Cost.** One call to the catalog for each route of the empty range.
