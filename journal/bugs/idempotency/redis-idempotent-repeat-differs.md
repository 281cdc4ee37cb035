# IDEMPOTENT applied a large DEL with other arguments

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A `DEL` of 200 keys was repeated with one more key, which it deleted. A repeated `EXEC` also returned another
  `PTTL`.
- **Cause.** Past 128 keys each key had its own record, and none covered the command. `PTTL` counted from the time of the repeat.
- **Fix.** The first key is deleted by a transaction whose record covers a digest of the ID and all keys. The other keys follow
  only if that is accepted, each once, with the digest as their ID. `PTTL` counts from the recorded instant.
- **Tried.** Refusing such a command. It is a documented use, and has to keep working.
- **Test.** `TestExecOutcomes/large_idempotent_DEL` and `/repeated_PTTL`.
- **Cost.** Such a `DEL` takes one more round trip, and waits for the connection's earlier commands. Its records differ from those
  of release 0.1.0: a new gateway refuses the repeat of an old one's command, and an old gateway deletes the later keys of a new
  one's command again.
