# After an upgrade from format 1, the scrub erased a healthy replica

- **Found by** a model that tested backups.
- **Symptom.** A replica that replayed a move from its log differed from those that loaded it from a checkpoint, and was
  erased three times in 30 s.
- **Cause.** An Acquire of format 1 was replayed with the later merge of sessions, which keeps other results. The scrub
  compares their size.
- **Fix.** An entry of format 1 has its own merge again. Replicas that release 0.1.0 has already made differ converge by
  themselves, because a session lasts five minutes.
- **Test.** `TestVersion1AcquireReplaysAsItFirstApplied`.
- **Cost.** None.
