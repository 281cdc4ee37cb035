# A saturated full-duplex stream of go-redis expires on a healthy cluster

- **Found by** a model that checked [another fix](backlog-restarts-within-pipeline.md). The build before that fix has it too.
- **Symptom.** With `FullDuplex` in go-redis 9.24 and 20,000 concurrent callers, 0.4 to 1.2% of the commands got `ERR not applied: timed out`. With 3,000 callers, none did.
- **Cause**, from the code. No read empties the socket between two commands for 4 s, so the stream counts as one pipeline.
- **Attempt, not kept.** Each command got at least `--timeout` from its arrival in the socket, which `SIOCINQ` gave. No command failed in four runs with 20,000 or 50,000 callers,
  against errors in two of four. But the rest of a long pipeline waits in the sender, and so also seems to be new: 23 of 24 pipelines behind a proxy applied again.
- **Why the errors stay.** A stream and a pipeline on a slow link can deliver the same bytes at the same times. After 4 s, the first needs its commands to run,
  and the second needs them refused, or it applies twice. A refusal is safe for both.
- **Not tried.** Reading the whole backlog into memory would show the true arrival times on a fast link, but not on a slow one.
- **Exposure**, after the fix for [unsaturated streams](full-duplex-stream-fails.md). 200 callers of 10 KB without a delay had 2% errors. 30 callers of 40 KB had 81% before
  any of these fixes, and were not run again. An ioredis that [counts as go-redis](old-go-redis-resends-long-pipeline.md) expires after 2 s: 74% errors on overloaded cores,
  with only the first half of that fix. Fast refusals inflate these shares.
- **Limit.** Its cause is not a slow pipeline, and such a stream has the same handshake as any other connection. It is a [stated limit](../../../docs/reference/guarantees.md#resends-of-redis-clients),
  which `TestEndlessInputOfGoRedisExpires` shows.
