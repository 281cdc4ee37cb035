# One replica with outdated users ended a permitted watch

- **Found by** a model that read the code, and confirmed in the simulation.
- **Symptom.** `Watch`, `Mirror` or `Snapshot` of a new user failed with `ErrPermissionDenied` if the client selected a
  follower that had not reached the catalog since `user add`. A new password or a wider prefix has the same effect.
- **Cause.** The first denial was final, although any replica can serve a feed.
- **Fix.** The call asks the other replicas, and only the denial of a majority is final. Requiring all would keep a
  removed user waiting while one is down. Counting denials across calls would let a permitted watch of the same client
  reset the count.
- **Test.** `TestWatchOutlastsTheRefusalOfOneOutdatedReplica`.
- **Cost.** A denied watch makes one more call.
