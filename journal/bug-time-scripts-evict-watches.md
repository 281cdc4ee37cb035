# Scripts with TIME in a key's name evict watches

- **Found by** a model that tested the gateway.
- **Symptom.** After about 30,000 scripts that each created a key named after `TIME`, another client's `EXEC` returned null although its watched, absent
  key was untouched. Nothing applies wrongly. In single runs on loaded cores, such scripts also had only 10 to 15% of the rate of b066fc9.
- **Cause.** A round [watches the keys that it creates](bug-history-script-time-goes-back.md). Such a script runs at least three times, each time with another key.
  Only the last is written, so the other watches stay for an hour, and a full table drops its oldest.
- **Open.** `TestKeysComputedFromTheTimeLeaveNoWatch` is expected to fail. The fix that caused it stays, because it prevents wrong answers.
- **Rejected on paper.** Removing the unused watches by a write would fail a client's `WATCH` of those keys, which shares the revision. Watching only once the time
  has settled adds a run to every script that creates a fixed key. A separate queue for these watches would work, but changes the log and the stored state.
