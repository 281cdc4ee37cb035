# `workload run` did not say that a node stayed down

- **Found by** a model, after [the fix for port conflicts](../replication/slow-recoveries.md).
- **Symptom.** If a killed node's port was in use until the end, the summary said only that a kill had failed, and that the restart "had to wait".
- **Cause.** The final check covered only the nodes whose ports had become free.
- **Fix.** It covers every node that was due for a restart. Its note gives the error and the command that starts the node.
- **Test.** `TestPortConflictThatOutlastsTheRunIsReported`.
- **Cost.** None. The run does not wait for the port beyond its end, because the other program may never release it.
