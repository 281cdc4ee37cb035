# `init` on catalog nodes of two builds started at cluster version 3

- **Found by** a model that reviewed upgrades.
- **Symptom.** If a node of this build led first, the catalog's members of release 0.1.0 were refused from the start.
- **Cause.** The first leader committed its own highest version.
- **Fix.** Each process describes its highest version, and `init` passes the lowest of them. Without one, which is also the case for the command of
  release 0.1.0 and after a restart during `init`, the cluster starts at version 2 and rises as after an upgrade.
- **Test.** `TestClusterOfMixedBuildsStartsAtTheLowerVersion`.
- **Cost.** One field in the description of a process.
