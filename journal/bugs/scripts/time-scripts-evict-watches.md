# Scripts with TIME in a key's name evicted watches

- **Found by** a model that tested the gateway.
- **Symptom.** After about 30,000 scripts that each created a key named after `TIME`, another client's `EXEC` returned null although its watched, absent
  key was untouched. Nothing applies wrongly. In single runs on loaded cores, such scripts also had only 10 to 15% of the rate of b066fc9.
- **Cause.** A round [watches the keys that it creates](history-script-time-goes-back.md). Such a script runs at least three times, each time with another key.
  Only the last is written, so the other watches stay for an hour, and a full table drops its oldest.
- **Fix.** A round marks its watches as guards. A group keeps those in a queue of their own, as it does for the read role, so they evict only each other. That costs
  the round another run at worst. A key that a client watches too is in the clients' queue. It is a change within cluster version 3; release 0.1.0 ignores the mark.
- **Rejected on paper.** Removing the unused watches by a write would fail a client's `WATCH` of those keys, which shares the revision. Watching only once the time
  has settled adds a run to every script that creates a fixed key, and a conflict would still leave watches. Dropping guards first from the one queue needs no new tag,
  but a queue that clients have filled would then drop each guard at once, and no such script would commit.
- **Tests.** `TestScriptsWithTimeInTheirKeysEvictNoWatch` runs the scripts and the `EXEC` on a cluster, and fails without the fix. It replaces an expected failure that
  counted the watches of a mock. `TestGuardsEvictOnlyGuards` covers shared keys, a move and a restart.
- **Cost.** A replica can hold 4 MiB more of watches, and a table has one more tag. The scripts are no faster.
