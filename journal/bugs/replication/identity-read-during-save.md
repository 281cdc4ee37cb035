# identity-read-during-save

A model that ran the gateway's cluster tests under the race detector found it: a storage node read its identity while it saved another.

**Cause.** The resolver of transactions reads the catalog's addresses on its own executor, but only the lifecycle's executor could use the directory.
Saves had been rare, until a node began to store its peers and the cluster time.

**Fix.** The directory publishes each identity through an atomic pointer.

**Test.** `TestIdentityIsReadableDuringASave`, which fails under `-race` without the fix.

**Cost.** None known.
