# Running clients adopted a new cluster at the same addresses

A model that tested the Go client found it. After all disks were lost and a new cluster was created, old clients read
`ErrNotFound` from it and wrote to it.

**Cause.** A node before `init` announces no cluster, and the connection outlived `init`. The first lookup of an engine
then overwrote the client's cluster ID.

**Fix.** A client that has a cluster refuses a node without one. Operators and nodes must reach such a node, so it
repeats the comparison before each frame of their connections. The cluster ID of a lookup or a gateway list is compared,
and never replaces another.

**Tests.** `TestClientOfAClusterSendsNothingToANodeWithoutOne`, `TestNodeThatJoinsAClusterDropsThePeersOfAnother`,
`TestRoutesOfAnotherClusterAreRefused`.

**Cost.** One mutex acquisition a frame, on connections that are older than their node's membership.
