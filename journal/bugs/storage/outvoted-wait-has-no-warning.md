# `status` did not say why a group with an outvoted replica had no leader

- **Found by** a model that tested voting.
- **Symptom.** The leader was lost, and the intact survivor was behind the start of the outvoted replica's log. `status` only advised a replacement, which needs a leader.
- **Cause.** `describeWait` had no case for [that state](../transactions/outvoted-log-blocks-election.md).
- **Fix.** The outvoted replica reports it, names the voter to start, and names `force-recover`. It does not while its log can still end the wait.
- **Test.** `TestDisqualifiedReplicaReportsOnlyAWaitThatItsLogCannotEnd`, which fails without the fix.
- **Cost.** None.
- **The remainder.** The report compared only indexes, so it missed a survivor whose log is long enough but [has diverged](outvoted-replica-leads-without-progress.md).
  It now uses the condition of the campaign (`TestDisqualifiedReplicaReportsTheWaitForADivergedLog`).
