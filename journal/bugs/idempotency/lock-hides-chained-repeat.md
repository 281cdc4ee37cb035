# A lock hides the record of a repeat in a chain with other operations

**Fixed in 0.3.0.** A repeat that times out renews its record. The chain still waits for the lock; see [first-attempt-time](../../design/first-attempt-time.md). What follows describes 0.2.0.

- **Found by** the model that fixed [the same bug for single writes](lock-ages-record.md). It is open, and was shown in the store, not on a running cluster.
- **Symptom.** A pipeline has an `IDEMPOTENT` repeat and a read or new write of the same key. While a transaction locks that key, the repeat gets no answer.
  If the outage of the transaction's anchor outlasts the retention, and the client always resends both commands together, the repeat applies again.
- **Cause.** The gateway sends a batch's commands on one key as a chain, which applies or is refused as a whole. The other operation must wait for the lock.
- **Designs,** not built. The store could answer a part of a chain, but that changes the protocol's contract for chains, also for released clients.
  The gateway could look up the records of a chain that has timed out, which needs a second submission while the key stays busy.
- **Test.** The expected failure `TestRepeatInAChainWithANewWriteIsAnsweredOnALockedKey`.
