# Deletes wait while two of three checkpoints do not fit (open)

- **Found by** the model that fixed [the case of one such leader](../transactions/exhausted-leader-blocks-deletes.md), on real processes.
- **Symptom.** Another program fills two of a group's disks. Deletes stay `overloaded` until an operator frees space on one, although deletes are meant to free a full disk.
- **Cause.** A critical disk admits a portion of deletes only after a checkpoint has reclaimed the previous one, and every quorum has a replica whose checkpoint fails.
- **Not fixed.** No fix was tried. Further deletes would only fill those replicas' logs.
- **Test.** `TestDeletesContinueIfTwoCheckpointsDoNotFit` is expected to fail. Deletes continue once one of the two disks has space.
