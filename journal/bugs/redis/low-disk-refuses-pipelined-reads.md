# A low disk refused pipelined reads and deletes of one key

- **Found by** a model that tested the fixes for full disks. Release 0.1.0 has it too.
- **Symptom.** Below the reserves, both commands of the pipeline `GET a`, `DEL a` got `ERR not applied`. A job that cleaned up in that way freed nothing.
- **Cause.** The gateway sends the commands on one key as a chain, and the leader refused every chain whatever its opcodes.
- **Fix.** A chain of gets and deletes is admitted like a single delete, and waits while those do.
- **Second fix.** A chain is admitted as a whole, so `GET d`, `EXPIRE d 100` were still refused together. The dispatcher now submits the gets and deletes of a refused
  chain again, unless an attempt is open. It reports the refusals after those, so that the next chain on the key cannot overtake them. Admitting a part in the leader would have changed the protocol.
- **Tests.** `TestLowDiskAcceptsAChainOfGetsAndDeletes`, `TestLowDiskRefusesOnlyTheOperationsOfAChainThatNeedSpace`.
- **Cost.** The gets of such a chain take space in the log, within the portions for deletes.
