# `--dir` of a stopped cluster reached another cluster

A model that tested the operator's tools found it. Two local clusters had the default ports. `put` and `delete` with the
directory of the stopped one changed the running one.

**Cause.** `--dir` supplied only addresses.

**Fix.** Commands accept only the cluster ID in the directory's identity files, for which `client.Config` gained
`ClusterID`. They fail at once if no process of the directory runs, which also covers a copy with the same ID.

**Tests.** `TestDirectoryNamesOnlyItsOwnCluster`.

**Cost.** If every process of a local cluster was started by hand, commands need `--endpoints`.
