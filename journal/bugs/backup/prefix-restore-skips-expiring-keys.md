# `restore --prefix` left keys absent that expired during the command

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A bad deploy had given 20,000 permanent keys short expiry times. The restore succeeded, but 16 and 11 stayed absent, counted as changed by a client.
- **Cause.** Each put requires the revision that the comparison has seen, and an expiry fails that condition like a write.
- **Fix.** The put of a key with an expiry also accepts its absence. That restores such a key after a client's delete too, as if the comparison had followed the delete.
  Telling the two apart would need the group's time at the failed put.
- **Test.** `TestKeyThatExpiresAfterItsComparisonIsRestored`.
