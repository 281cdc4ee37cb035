# An outvoted replica served again after a restart

- **Found by** a model that tested backups on real processes.
- **Symptom.** The replica was killed between the scrub's vote and its rebuild. After its start it kept the wrong data, and a backup copied that from its pin.
- **Cause.** The vote was only in memory until the store was discarded.
- **Fix.** The file `OUTVOTED` is written at the vote, and a start that finds it continues to wait for the rebuild.
- **Test.** `TestOutvotedReplicaStaysOutOfServiceAfterARestart`.
- **Cost.** A restart no longer lets such a replica lead. For a forced recovery from it, the operator removes that file. If the file cannot be created, a restart still forgets the vote.
- **A remaining race,** found by reading the code. The start joined the group before it disqualified the replica, which could lead if the log message
  between the two blocked. The order is now reversed. The test is `TestOutvotedReplicaDoesNotLeadDuringASlowStart`.
