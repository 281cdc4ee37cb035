# A group that had missed over 32 MiB of route changes never applied another

- **Found by** a model that tested handoffs.
- **Symptom.** After 6,000 cuts of 4 KiB while a group was paused, every move to it was cancelled, also after a restart.
- **Cause.** All missed routes form one directive and one log entry, and nothing bounded the routes of a group.
- **Fix.** From cluster version 3, the catalog refuses a change that takes the routes naming one group beyond 8 MiB. An update that
  would be larger, because of cuts in spans that have left the group, lists the group's own routes instead.
- **Rejected.** Dividing the update. The group would then hold routes that [take gigabytes of memory](bug-stress-large-metadata-blocks-rebuild.md).
- **Reproduction.** Its sixth `split` is now refused, which the script counts as a failure of its own. A copy that stops cutting at the refusal passes.
- **Tests.** `TestRoutesOfOneGroupAreLimitedFromClusterVersion3`, `TestRouteUpdateOmitsManyCutsOfSpansThatHaveLeftTheGroup`.
- **Cost.** A group has at most about 1,000 routes with bounds of 4 KiB, or 80,000 with bounds of 20 bytes. One that an earlier
  build has let grow beyond 32 MiB must have routes merged before it can catch up.
