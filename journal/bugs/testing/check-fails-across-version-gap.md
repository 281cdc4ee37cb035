# `workload run --check` fails at the first route change after a catalog's forced recovery

- **Found by** a model that tested the catalog.
- **Symptom.** The run takes 2 minutes longer, counts the skipped versions as changes, and fails as `incomplete`. No data is wrong, and later runs pass.
- **Cause.** That change skips versions, also after the upgrade of a catalog that was once forced. The audit asks for the next consecutive version, which never existed.
- **Open; no fix was tried.** A delta does not name its predecessor, so the audit cannot tell skipped versions from expired ones. Accepting any gap would weaken the check.
- **Test.** The expected failure `TestVersionsAreListedAcrossAForcedRecovery` makes the audit's request.
