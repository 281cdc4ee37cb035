# An outvoted replica led repeatedly for a voter that needed a snapshot

- **Found by** a model that read [the transfer of an outvoted log](../transactions/outvoted-log-blocks-election.md), and shown in the simulation.
- **Symptom.** A former leader had uncommitted entries beyond the start of the outvoted replica's log. That replica was elected again and again, and could send it nothing. It served no request.
- **Cause.** It compared only the voter's last index with the start of its log.
- **Fix.** It also compares the terms. A log that ends in an earlier term lacks the last truncated entry.
- **Cost.** None. A conflicting tail of a later term can still cause such elections, until the third replica returns or the outvoted one is stopped.
- **Test.** `TestDisqualifiedReplicaDoesNotCampaignForADivergedLog`.
- **Open.** The tail of a later term has the expected failure `TestDisqualifiedReplicaDoesNotCampaignForADivergedLogOfALaterTerm`.
