# An outvoted replica served its wrong data to a backup

- **Found by** a model that tested the operator's tools, as a lead from the code. A simulation with a planted record showed it.
- **Symptom.** The replica returned the wrong record from its pin while it waited for its rebuild, and also afterwards.
- **Cause.** Only the reads of handoffs checked for a pending rebuild. Pins are outside the database's directory, so the rebuild kept them.
- **Fix.** The reads of pins check too, and the pins are removed before the outvoted database is renamed.
- **Test.** `TestOutvotedReplicaServesNoPin`.
- **Cost.** The backup needs the other follower's pin. Pages that it has read before the vote stay in it, as part of
  [the scrub's open bug](../storage/scrub-majority-of-wrong-replicas.md).
