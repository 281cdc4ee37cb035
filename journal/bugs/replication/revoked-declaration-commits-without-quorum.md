# A leader committed under a configuration that it only passed through

**Found by** a model that reviewed the use of etcd/raft, and shown on real processes by a model tester of replication.

**Symptom.** A leader revoked a declaration during a replacement, and acknowledged a put that only the incoming voters had. After its crash,
two outgoing voters elected a leader without that put.

**Cause.** Raft changes a configuration in steps, and a leader commits under each. From a joint configuration to the same one, the adapter
left it and entered it again. Its comment forbade such a change on a leader, and nothing checked that. The survivors of a declaration could
likewise pass through a sole voter, or through all three voters.

**Fix.** `SetConfiguration` does nothing for an equal configuration. Before any change of more than one step, a leader steps down. An early
return alone would have left the other transitions to each caller.

**Cost.** One more election if a declaration ends, or its acting voters change, in the middle of a membership change.

**Test.** `TestChangeOfConfigurationCommitsOnlyUnderThePreviousOrTheNext` tries all 1,024 pairs of configurations of three members in which
the leader votes, each with three sets of acknowledgements.
