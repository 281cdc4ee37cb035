# Below cluster version 4, a script overwrote a write with a later time

- **Found by** a model that ran gateways of this build against storage nodes of 0.2.0. Four connections on two gateways stored `TIME` in one key without
  reading it. In 4 s, 899 of 7,012 reads returned an earlier time than the one before; with gateways of 0.2.0, none did (measured, one run).
- **Cause.** [The locks](../../design/script-time.md) had replaced the write guards at every cluster version. Below version 4 they are shared, so two gateways
  hold them at once, and their unconditional writes commit in either order. The tests' store had one gateway, and no test ran a script at version 3.
- **Fix.** Under shared locks, each write has the condition of the revision that its lock has read. An absent key gets one from a watch, as in 0.2.0.
  It is all in the gateway's `scriptLocks`, and can go with cluster version 3.
- **Rejected.** Relying on the manual's order, in which gateways restart last. One that crashes restarts with the installed binary, and one that runs learns
  the new version up to 10 s late.
- **Cost.** None from version 4 on. Before, an absent key takes one more commit.
- **Test.** `TestScriptOverwritesNoLaterWriteBeforeTheVersionStep` fails without the conditions.
