# A promoted standby kept limits and removals of built-in users that the primary had lifted

- **Found by** a model tester of the [restrictions in archives](restore-readmits-revoked-certificate.md), on real processes.
- **Symptom.** The primary limited `write` to one prefix and removed `read` for a while. After the promotion, both were still refused.
- **Cause.** A standby applied each object like a restore, which only adds restrictions.
- **Fix.** The standby's progress has the version of the restrictions that it has applied. A field of a built-in user that equals its value in an object from that version on takes the value of the last object. Revocations stay.
- **Options.** Copying the last object would restore a user that the standby's own operator has removed. So would a comparison with all objects, if the primary had once removed that user.
- **Cost.** One more listing and read for each new object, and a field in the progress. Standbys are new in cluster version 5.
- **Limit.** A restriction that both operators have set alike counts as the primary's. `restore --at --resume` lifts nothing that its first run has applied.
- **Tests.** `TestStandbyLiftsOnlyTheRestrictionsThatItHasTakenFromThePrimary`, `TestOnlySupersededRestrictionsAreLifted`.
