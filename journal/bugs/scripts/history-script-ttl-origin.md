# Bug: history-script-ttl-origin

- **Found by:** a model that checked clients' histories.
- **Symptom:** A script reported an expiry that its key never had, and `RENAME` gave equal TTLs two expiries.
- **Cause:** Reads counted a TTL from the round's start, and the store from the commit.
- **Fix:** `RENAME` keeps a TTL a duration. Once a round has seen the time, all its TTLs count from that instant, because a script
  cannot know the time of its commit.
- **Test:** `TestObservedExpiryIsStoredAndALateCommitRunsAgain`.
- **Cost:** Such a TTL starts a commit's latency earlier, and never before the command arrived.
