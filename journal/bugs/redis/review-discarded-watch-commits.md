# A discarded WATCH did not fail EXEC

- **Found by** a model that reviewed the gateway.
- **Symptom.** A `WATCH` that got `ERR not applied: overloaded` was followed by an `EXEC` that overwrote another client's write.
- **Cause.** The parser dropped the name of a command that it discarded for its size or for lack of memory.
- **Fix.** It keeps the name, and `multiState.recordDiscarded` follows the client's view: a discarded `WATCH` or `MULTI` fails the
  next `EXEC`, and a discarded `EXEC`, `DISCARD` or `RESET` ends the transaction.
- **Test.** `TestDiscardedCommandsKeepTheTransactionState`.
- **Cost.** None.
