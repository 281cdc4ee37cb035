# restarted-replica-misses-moved-peer

A lead from a model, reproduced in simulation. A follower moved to a new address while the catalog was down. The other follower then restarted, and never joined.

**Cause.** Only the catalog puts an address into the log. The moved replica had announced it, but does so only until it is admitted, and the other one dialed only the addresses
of the log and the catalog after its restart.

**Fix.** A replica also dials the address that it has stored with the peer's directory ID.

**Test.** `TestRestartedReplicaFindsAMovedPeerWithoutTheCatalog`, which fails without the fix.

**Cost.** None known. Two replicas that have each moved while the other was down [still need the catalog](moved-replicas-need-catalog.md) to find each other.

**A related lead is no bug.** The only member that a forced recovery has left needs another one if it restarts before it has a second member. Its disk could be a copy from
before the group grew again: see `TestCopyOfTheSoleVoterOfAForcedRecoveryDoesNotLead`.
