# An outvoted replica led repeatedly for a voter that needed a snapshot

- **Found by** a model that read [the transfer of an outvoted log](../transactions/outvoted-log-blocks-election.md), and shown in the simulation.
- **Symptom.** A former leader had uncommitted entries beyond the start of the outvoted replica's log. That replica was elected again and again, and could send it nothing. It served no request.
- **Cause.** It compared only the voter's last index with the start of its log.
- **Fix.** It also compares the terms. A log that ends in an earlier term lacks the last truncated entry.
- **Cost.** None.
- **Test.** `TestDisqualifiedReplicaDoesNotCampaignForADivergedLog`.
- **The remainder.** A conflicting tail of a later term looks sufficient: a report has only the last entry. Reporting the terms of all entries was not needed.
  The first election finds the conflict, and the replica does not campaign again while that voter reports the same log
  (`TestDisqualifiedReplicaDoesNotCampaignForADivergedLogOfALaterTerm`).
