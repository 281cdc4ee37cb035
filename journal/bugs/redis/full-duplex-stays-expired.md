# An expired full-duplex stream of go-redis stayed expired

- **Found by** a model that tested [the fix of the pipeline limit](backlog-restarts-within-pipeline.md).
- **Symptom.** After one pause of the gateway of 4 s, a stream of 50 `SET`s of 40 KB a second got only `ERR not applied`, until the client drained its connection.
- **Cause.** Each refusal waited up to 100 ms for the rest of its pipeline. The next command arrived meanwhile and counted as that rest, without any bound.
- **Fix.** Input counts as the rest of an expired pipeline for at most 4 s after the expiry. A default client has timed out by then.
- **Test.** `TestExpiredPipelineOfGoRedisEndsWithItsLastReply`.
- **Cost.** None. Such a stream [still fails](full-duplex-stream-expires.md) during those 4 s.
