# A feed had a delete in place of a put whose commit outlasted its TTL

A model tester that checks histories found it. A script read `TIME` and set a key with `PX 100` while the group's nodes were paused now and then. 8 of 454 keys had only a delete, which no client had sent.

**Cause.** A round that uses the time commits absolute expiries. The store made a delete of each put whose expiry had passed at its commit. A plain `SET` with `PXAT` met the same rule.

**Options.** Evaluating the event at the round's instant would leave the plain `SET` wrong, and a prepared key does not know that instant. For a while the manual stated the delete as a limit.

**Fix.** From cluster version 5 the event of a put is a put, with its past expiry. Two writes remain deletes: a change of the expiry to the past, and the expiry 1, with which a round deletes.
The feed of an archive still gets a delete, because a standby or a restore with an earlier clock would otherwise revive the key.

**Cost.** A mirror can report such a key as expired instead of deleted.

**Tests.** `TestPutThatHasExpiredAtItsCommitIsADeleteOnlyForAnArchive` and `TestFeedHasEachWriteOfMergedScriptsUnderRandomFaults`.
