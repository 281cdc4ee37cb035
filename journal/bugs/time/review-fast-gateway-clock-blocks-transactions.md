# Bug: review-fast-gateway-clock-blocks-transactions

- **Found by:** a model that read the code.
- **Symptom:** A group refused transactions for 49 s.
- **Cause:** Aborted IDs from the future raised the floor past the log time.
- **Fix:** The floor stays 250 ms behind it, and up to 131,072 younger IDs are kept.
- **Test:** `TestAbortsOfFutureBirthsRefuseNoCurrentTransaction`.
- **Cost:** Up to 2.5 MB of state. Applies from cluster version 3.
