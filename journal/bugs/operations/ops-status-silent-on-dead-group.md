# `status` had no warning for a group whose replicas were all down

- **Found by** a model that tested the operator's tools.
- **Symptom.** The group's row had no leader, and no warning followed.
- **Cause.** The warning needed a wait reason, which only a running replica supplies.
- **Fix.** A group without a leader and without a running majority gets a warning that names the replicas to start. So
  do a nearly full disk, and a replica that is down while automatic replacement is off.
- **Test.** `TestWarningsNameEachConditionThatNeedsAnOperator`.
- **Cost.** None.
