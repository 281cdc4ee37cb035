# forced-replacements-wait-for-each-other

- **Found by** the model that documented `force-recover`.
- **Symptom.** After a forced recovery from one replica, the first `node replace` ends only once the second has begun. Simultaneous ones
  could select the same spare, and one failed.
- **Cause.** A leader adds all new voters in one change, and the catalog ends all replacements of a group together. Each request was planned
  before the other had committed.
- **Fix.** A request that loses its spare is planned again. The wait is open, and no fix was tried: it changes which sets of voters
  a leader may select, for a wait that loses nothing and that the command explains.
- **Tests.** `TestSimultaneousReplacementsGetDifferentSpares`. `TestFirstReplacementAfterAForcedRecoveryEndsAlone` is expected to fail.
