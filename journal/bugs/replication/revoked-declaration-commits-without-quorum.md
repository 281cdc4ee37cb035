# A leader committed under a configuration that it only passed through

**Found by** a model that reviewed the use of etcd/raft, and shown on real processes by a model tester of replication.

**Symptom.** A leader revoked a declaration during a replacement, and acknowledged a put that only the incoming voters had. After its crash,
two outgoing voters elected a leader without that put.

**Cause.** Raft changes a configuration in steps, and a leader commits under each. From a joint configuration to the same one, the adapter
left it and entered it again. Its comment forbade such a change on a leader, and nothing checked that. The survivors of a declaration could
likewise pass through a sole voter, or through all three voters.

**Fix.** `SetConfiguration` does nothing for an equal configuration. A leader steps down before a change whose steps would commit an entry
that has no quorum in the previous configuration or the next. An early return alone would have left the other transitions to each caller. The
first fix stepped down before every change of several steps. That deposed the leader which a declaration had just elected, when it applied a
pending replacement.

**Cost.** One more election in that rare case.

**Test.** `TestChangeOfConfigurationCommitsOnlyUnderThePreviousOrTheNext` tries all 1,024 pairs of configurations of three members in which
the leader votes, each with three sets of acknowledgements.

The scenario on real processes no longer reaches its trigger since [leaders hand over for late commits](../../design/leader-progress.md): the election after the
declaration does not end as it needs. Measured, two runs each: release 0.3.0 lost a put, the commit before those
rules acknowledged none, and their commit 37e24e1e and a later build did not reach the trigger.

The leader had handed over 4.5 s after it proposed the joint configuration. With the scenario's two pauses of that step shortened to 0.3 s and 0.8 s, the trigger is reached again:
release 0.3.0 lost a put in 2 of 2 runs, and the present build acknowledged none in 6 of 6 (measured).
