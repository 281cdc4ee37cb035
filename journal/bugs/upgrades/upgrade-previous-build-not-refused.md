# upgrade-previous-build-not-refused

A model that tested the operator's tools found it. After the cluster version had risen to 3, a node of release 0.1.0 still
voted and led, also as an empty catalog node. It applies entries by the rules of version 2, so its data and answers differ.

**Cause.** Two checks refused an old build: its own directory's version, and its registration with the catalog. A replica needs
no registration to join its group, and an empty catalog node finds its ID through its peers. The directory has the version only
if it is neither empty nor restored, and only from the first heartbeat after the step.

**Fix.** A node that has stored a cluster version refuses every node whose highest protocol version is lower, in the handshake and
before each frame of an established connection. The step has two phases: the catalog announces the version, and commits it once every
member has reported that it is stored. So before the first entry of version 3 exists, an old build opens no current directory and reaches no peer.
The step also waits for running spares. The documented upgrade loop had omitted them, and after the step they could replace nobody.

**Options dropped on paper.** A field in the peers' queries: release 0.1.0 takes any reply as an admission, and a replica that joined just before
the step would have stayed. One phase: a follower that holds the entry of the step, but has not applied it, could elect the old build.

**Tests.** `TestPreviousReleaseOnAnOldOrEmptyDiskNeverJoins` runs the real release 0.1.0, and failed before the fix.
`TestClusterVersionRisesOnlyOnceEveryRunningNodeHasStoredIt` and `TestClusterVersionExcludesOnlyTheNodesThatLackIt` cover the phases and the open connections.

**Cost.** The step takes one more heartbeat. The way back closes at the announcement, about a second before `settings` shows the new version.
A running spare of the old build delays the step. Each new cluster version needs a new protocol version.
