# An idle connection kept an empty read-ahead buffer

- **Found by** CI: `TestBlockedPipelineWithAWriteIsNotClosed` failed on a loaded machine, in most runs with eight copies on four cores.
- **Symptom.** After a pipeline whose replies had blocked, the budget counted 12 KiB more for the idle connection until it closed.
- **Cause.** A blocked write allocates a buffer for the input that arrives meanwhile. Only the read that took its last byte freed
  it, so a buffer that received nothing stayed.
- **Fix.** `releaseBuffers` frees it with the other buffers.
- **Wrong guess.** The arithmetic of `skipCommands`. `settleMemory` recomputes the charge, which was right.
- **Test.** `TestUnusedReadAheadBufferIsReleased`.
- **Cost.** None.
