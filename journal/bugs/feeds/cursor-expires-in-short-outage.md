# A cursor expired although a replica had its events

Model testers of disks and of feeds suspected it from the code. Tests with simulated replicas showed it; nobody has seen it on real processes.

**Cause.** After one replica had dropped the events, the reader asked the others, and took each failure for an expiry. One timeout of the replica with the events thus ended the cursor.
The barrier of a `SUBSCRIBE` needs the leader, so each follower refused it, and a restarted leader could close all subscribers of a gateway.

**Fix.** The expiry is final only once each other replica has confirmed it, or has failed for 5 s. Without a limit, one lost replica would keep a mirror from its next snapshot.
The followers get a barrier's request as an ordinary one, and their answer does not count for the barrier.

**Cost.** While a replica is down, an expiry is reported up to 5 s later, and a `FEED.READ` may time out before that.

**Tests.** `TestCursorOutlastsAShortOutageOfTheReplicaWithItsEvents` and `TestFollowerSuppliesWhatTheLeaderOfALinearizableReadHasDropped`.
