# Commands pipelined with an IDEMPOTENT one applied twice

- **Found by** a model that tested the core, in a fix of this release.
- **Symptom.** With a retention of 5 s, plain `INCR`s behind an `IDEMPOTENT` one on the same key applied twice. One
  behind a plain command timed out.
- **Cause.** The fix for repeats that wait in sockets refused the session for one operation, and the rest of its chain
  applied. A client takes a refusal as that of the whole chain, and sends it again in a new session.
- **Fix.** The refusal is decided before the chain's first operation, for all of them.
- **Test.** `TestSessionThatIsTooOldForOneOperationRefusesItsWholeChain`.
- **Cost.** A chain is decoded once more.
