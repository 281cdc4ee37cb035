# A low disk refused pipelined reads and deletes of one key

- **Found by** a model that tested the fixes for full disks. Release 0.1.0 has it too.
- **Symptom.** Below the reserves, both commands of the pipeline `GET a`, `DEL a` got `ERR not applied`. A job that cleaned up in that way freed nothing.
- **Cause.** The gateway sends the commands on one key as a chain, and the leader refused every chain whatever its opcodes.
- **Fix.** A chain of gets and deletes is admitted like a single delete, and waits while those do.
- **Open.** A chain is admitted as a whole, so a get or delete is still refused together with another write of its key, as in `GET d`, `EXPIRE d 100`. Nothing applies.
  A fix would make the dispatcher divide a refused chain and resend its parts in order. It was not tried.
- **Test.** `TestLowDiskAcceptsAChainOfGetsAndDeletes`, whose last case is the expected failure. On real processes, only that case remains.
- **Cost.** The gets of such a chain take space in the log, within the portions for deletes.
