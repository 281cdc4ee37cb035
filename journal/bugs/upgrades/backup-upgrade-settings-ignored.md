# After an upgrade from format 1, groups ignored new settings

- **Found by** a model that tested backups.
- **Symptom.** `settings` showed a retention of 24 h, but a repeat applied again after 40 s.
- **Cause.** A catalog checkpoint of format 1 has no revision of the settings, so each replica counted the updates since
  its own checkpoint. Groups ignored a leader whose count was lower than an earlier leader's.
- **Fix.** From cluster version 3, an update raises the revision to at least its term times 2<sup>32</sup>. The update
  that raises the version thus gives all replicas one revision, above every earlier count.
- **Test.** `TestUpgradeGivesAllReplicasOneHigherRevisionOfTheSettings`.
- **Cost.** None.
