# Bug: txn-refused-below-pending-limit

- **Found by:** a model that tested transactions.
- **Symptom:** A lone transaction failed as overloaded.
- **Cause:** Its own prepares filled the engine's inbox.
- **Fix:** Refused prepares follow the votes of the earlier ones.
- **Test:** `TestPreparesWaitForTheQuotaOfEarlierOnes`.
- **Cost:** Further rounds for such a transaction.
