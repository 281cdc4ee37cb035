# A feed omitted the writes of transactions that shared a commit

A model tester that checks histories found it. Eight connections ran a script that sets one key, and 292 of 400 acknowledged values had no event. Pipelined `EXEC`s lost 97 of 100, and pipelined `SET`s and `GET`s 472 of 1,000.

**Cause.** Three places merge transactions into one commit: a round in a gateway, a round at a leader, and the joined `MSET`s and `EXEC`s of a pipeline. The first two sent only the net effect on each key.
The third sent every step, but the store gave an event only to the last record of a key.

**Options.**

| Option | Why not |
| --- | --- |
| End a round before the second write of a key in a feed | One write for each log round on the hot key of a sale |
| Always send every write | A round of `SETBIT`s on a value of 1 MiB would carry 4 MiB for four commands, also without a feed |
| An event for every step | It shows the states inside one transaction, which watchers did not get before |
| Gateways learn the feeds from the catalog | A gateway that is late omits writes silently |

**Fix.** A step with a net effect says so, and the store refuses it if its key is in a feed. The refusal has the feed's prefix. For 10 s the gateway then sends a step for each transaction that writes such a key; a leader reads its own settings.
Each later transaction marks its first step, which gives an event to the record that it replaces. An intent stores those records. All of this needs cluster version 5. The feed of an archive needs only whole commits, and refuses nothing.

The first version took the cluster version when a request was queued. The simulation failed at once on all seeds, because a new gateway does not know it yet. Such a gateway now merges no writes.

**Cost.** A key outside all feeds costs two bytes in a merged step, and a leader decodes the steps of a transaction once more. A round on keys in a feed carries each value, has at most 896 replaced writes, and is refused once in 10 s for each gateway and feed.

Pipelined scripts that increment one key, from 50 connections, in thousands a second (measured alternately, with the whole cluster and its load on four cores of a busy host):

| Key | Before | After |
| --- | --- | --- |
| Outside the feed | 107, 127, 129 | 88, 121, 142 |
| In the feed | 90, 105, 163 | 67, 76, 96 |

**Tests.** `TestFeedHasEachWriteOfMergedScriptsUnderRandomFaults`, `TestFeedHasEachWriteOfAPipeline`, and those in `internal/storage/store/feed_merged_writes_test.go`.
