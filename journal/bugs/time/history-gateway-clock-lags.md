# Bug: history-gateway-clock-lags

- **Found by:** a model that checked clients' histories.
- **Symptom:** After a pause of a gateway, `EXEC` lost a key with a TTL.
- **Cause:** Rounds computed expiries from the gateway's estimate of the time.
- **Fix:** The combiner has no clock. A round that needs the time takes it from its first read, and the store refuses a commit
  that comes over 250 ms after that and the run time; each refusal doubles the allowance. `TIME` reads a group. The first version
  resolved a pending TTL and stored that time as the duration when a later command kept the expiry. The differential test found
  it.
- **Test:** `TestTimeOfTheStoreDecidesExpiries`.
- **Cost:** One more read for a round that uses the time or an absent key. `TIME` fails while its group is down.
