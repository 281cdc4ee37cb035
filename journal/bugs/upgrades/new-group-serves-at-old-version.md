# New clusters and groups served by the rules of an earlier version

- **Found by** a model that reran the reproductions of fixes which need cluster version 3.
- **Symptom.** For the first seconds of a new cluster, `WATCH` still missed an absent key. By the code, a handoff could
  also move keys back under the old rules, or under an older retention.
- **Cause.** A catalog began at version 1 and raised it later. A group applied routes and settings in any order, and a
  release record had no settings.
- **Fix.** A catalog is initialized with its build's version. A group applies a directive's settings before its routes.
  From version 3 the release record has the source's settings, and the target takes them if they are newer.
- **Other attempts.** Three fault tests then failed, and each had a premise that no longer held. One expected a commit
  after the expiry of a key that it had checked, which version 3 refuses. One needed a group without any log entry. One
  measured an idle transaction beside ten scrub rounds a second, and had only missed them by chance.
- **Test.** `TestNewClusterServesItsFirstWriteAtTheNewestVersion`, and `TestSettingsFollowAMovingKey`, a randomized
  model of moves and late settings on real stores, which was written after the change.
- **Cost.** Nodes of release 0.1.0 cannot be members of a cluster that this release has initialized.
