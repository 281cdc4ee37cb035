# A quorum of restarted replicas served without the catalog, from an old configuration or a lost group

- **Found by** a model that audited the stated limits. The guarantees had called both cases indistinguishable from an ordinary restart.
- **Symptoms.** All voters of a former configuration started, two from copies, and elected a leader without acknowledged writes, if no catalog leader answered within a second or it
  still listed the replaced voter as departing. A group that a forced recovery had dropped [served old values](../forced-recovery/abandoned-log-takes-members.md) until it reached the catalog.
- **Cause.** The argument assumed that a restarted group must serve without the catalog. Waiting is right in both histories.
- **Fix.** While most voters of a storage group are suspect, a suspect votes only after the catalog has answered it since its start. If that answer lists a voter as departing, it also needs the reply of
  the other listed replicas, which has any later configuration. `node declare-lost` waives such a reply. The two replicas that have forgotten a swap both started after it, and every quorum has one of them.
- **Model.** With the production rule, `TestNoOldConfigurationLosesAWrite` finds no loss (simulated, exhaustive), and no wait of replicas with every entry unless most have restarted and lack the answer or the spare.
- **Wrong guess.** That a forced catalog's provisional answer was the only other way to end the wait. A catalog that finds itself restored refuses every registration, and its recovery
  needs the groups' leaders, so three tests never finished. The survey of `node force-recover` now waives the confirmation too, if the catalog has lost entries.
- **A first version** required each suspect's own answer. One of two voters that was cut off from the catalog then stopped its group, which two tests showed. Replies now pass a confirmation on,
  and a suspect waits only while the unconfirmed suspects are a majority.
- **Rejected.** Comparing the candidate's log with the successor's. A learner may hold uncommitted entries that no voter has, and it cannot be elected.
- **Tests.** `TestWholeOldConfigurationElectsNoLeaderWithoutTheCatalog`, `TestOldConfigurationElectsNoLeaderWhileItsVoterIsDeparting`, `TestLostGroupServesNothingWithoutTheCatalog` and
  `TestDeclarationEndsTheWaitForASuccessor` fail without the fix. `TestOnlyARestartOfMostVotersWaitsForTheCatalog` shows that restarts in turn need no catalog.
- **Cost.** A group in which most voters restart together serves nothing while the catalog has no leader. During a replacement it also needs the new member, or a declaration.
- **What stays.** The catalog's own group has no witness. One voter that restarts beside a replaced one that has never stopped still waits only a second, because a single restart must not need the catalog.
  That was [fixed later](declared-voter-elects-old-copy.md).
