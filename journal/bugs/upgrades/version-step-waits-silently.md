# A full disk held back the cluster version, and `status` did not say so

- **Found by** a model that reviewed upgrades.
- **Symptom.** Every node ran the new build, but the cluster stayed at version 2.
- **Cause.** The version rises only once every running node has stored it, which keeps the previous build from opening newer data. Only the
  node's own log showed that its write failed.
- **Fix.** `status` names each running node that has not stored the announced version within the timeout of a heartbeat. The wait itself is needed for safety.
- **Test.** `TestStatusNamesANodeThatCannotStoreTheClusterVersion`.
- **Cost.** The field `version_blockers` in `status --json`.
