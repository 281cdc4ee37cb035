# A repeated large DEL applied again after an outage of its first key's group

- **Found by** a model that tested the clients.
- **Symptom.** The group of the first key of an `IDEMPOTENT` `DEL` of 129 keys was down for longer than the retention. The repeat then deleted a later write.
  With 128 keys it got the first reply.
- **Cause.** The result was stored under the shortest key, the anchor of a bulk transaction. That key's group was up, and expired it.
- **Fix.** With `IDEMPOTENT`, the first key is the anchor. Each intent holds the anchor, so a long first key among thousands may exceed the room for them.
  The shortest key then stays the anchor, and the commit states the age of the record under the first key. A repeat whose result may have expired gets `UNKNOWN`.
- **Regression,** found by a model that tested transactions. The limit on a window's bytes counted only its keys, so prepares with an anchor of 4 KB went out 4 MiB
  at a time. At 80 Mbit/s, 2,000 keys timed out. A key now counts as at least its anchor, and they take 2.7 s, against 0.1 s without `IDEMPOTENT`.
- **Tests.** `TestLargeDelete/first-key`, `TestLargeDelete/lost-record`, `TestWindowsOfPreparesAreLimitedByTheirAnchor`.
- **Cost.** The intents of such a `DEL` are larger by the difference between the two keys' lengths.
