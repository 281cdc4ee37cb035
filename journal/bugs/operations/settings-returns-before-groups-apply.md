# `settings` returned before the groups had the new retention

- **Found by** a model that read the code while it tested backups.
- **Symptom.** A write directly after a raise of the retention got a record with the earlier, shorter lifetime.
- **Cause.** A group gets the settings with the reply to its next report, and the command waited only for the catalog.
- **Fix.** A report has the revision of the group's settings, and the command waits for every group that may store keys.
  Any other gets them with its first handoff.
- **Attempts.** The first version also waited for a group that was down when the retention was the shortest so far. That group
  keeps its records long enough already.
- **Test.** `TestChangeOfTheRetentionWaitsForTheGroups`.
- **Cost.** The command takes up to about a second, and waits for a group that is down until its `--timeout`. Before
  cluster version 3 it does not wait.
