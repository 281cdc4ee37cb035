# A recovery dropped a group that was created during its survey

- **Found by** `TestRandomForcedRecoveriesOfMembers`, in its opposite form: a drained group was removed during the survey, and the plan then gave it a range (simulated).
- **Symptom.** A group was added and received a range in the second for which the survey waits for silent replicas. The plan named that range as stored by no group and continued it empty.
  The catalog dropped the new group without marking it as lost, so its nodes were to erase the only copy.
- **Cause.** The attempt took its groups from the survey, but only the commit of its start freezes them.
- **Fix.** If the catalog's groups differ after that commit, the attempt ends, and the next one surveys the frozen set.
- **Test.** `TestRecoveryIncludesAGroupThatIsCreatedDuringItsSurvey`.
- **Cost.** One more survey in that case.
