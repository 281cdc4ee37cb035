# `restore --prefix` left keys absent that expired during the command

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A bad deploy had given 20,000 permanent keys short expiry times. The restore succeeded, but 16 and 11 stayed absent, counted as changed by a client.
- **Cause.** Each put requires the revision that the comparison has seen, and an expiry fails that condition like a write.
- **Fix.** The put also accepts the key's absence from 30 s before its expiry on, by the command's clock. The first fix accepted it for any key with an expiry, and so
  undid a client's delete of a key that had hours left. Within those 30 s a delete is still undone; telling it apart would need the group's time at the failed put.
- **Test.** `TestKeyThatExpiresAfterItsComparisonIsRestored`.
