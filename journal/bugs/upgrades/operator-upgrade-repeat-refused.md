# After the upgrade, the repeat of an IDEMPOTENT command with GETEX PERSIST was refused

- **Found by** a model that tested upgrades.
- **Symptom.** A transaction that had committed through a gateway of release 0.1.0 got `ERR not applied` as a repeat through a new one.
- **Cause.** [A fix](../redis/reports-exec-outcome-differs.md) gave `GETEX PERSIST` a condition, which the hash in an idempotency record covers.
- **Fix.** With `IDEMPOTENT`, also on another command of its `EXEC`, it sends the operation of release 0.1.0.
- **Test.** `TestIdempotentGetExpiringKeepsItsReleasedOperation`.
- **Cost.** Such a command fails a `WATCH` of a key without an expiry, as in that release. That `EXEC` applies nothing.
