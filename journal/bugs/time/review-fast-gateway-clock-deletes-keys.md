# Bug: review-fast-gateway-clock-deletes-keys

- **Found by:** a model that read the code.
- **Symptom:** A script's write with an absolute expiry deleted its key.
- **Cause:** The gateway's wall clock decided that the expiry had passed.
- **Fix:** See [the lagging clock](history-gateway-clock-lags.md).
- **Test:** `TestTimeOfTheStoreDecidesExpiries`.
- **Cost:** As there.
