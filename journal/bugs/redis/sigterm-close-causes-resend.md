# A shutdown closed a paused pipeline, and its client applied it again

- **Found by** a model that audited the stated limits.
- **Symptom.** go-redis and redis-py resent a pipeline that paused late in a shutdown, or whose rest was still waiting after 7 s. The guarantees called that unavoidable.
- **Cause.** A paused pipeline and an ended one look alike, and the gateway closed both. But an answer exists that is right for both.
- **Fix.** The gateway [aborts](resend-recognition-fails-other-calls.md) instead, with the line in the same write as the withheld byte. A client within its pipeline fails the call and resends nothing.
  One that has finished finds unread data, and drops the connection: go-redis when it returns it to the pool, redis-py when it takes it out.
- **Options.** The audit proposed to list such connections for the recognition of resends, which is gone. An abort of every connection with a write would fail the next call of an idle go-redis 8, which checks no pooled connection.
- **What stays.** Each of these is still closed, as by Valkey:
  - A pause after a short part. No library's write buffer ends one.
  - A pause between two commands of redis-py with RESP3. Its pool ignores unread data, so each restart would fail a call of each busy client.
  - A pause of over 6 s more, and any other library, because redis-rb retries after a protocol error.
- **Cost.** A shutdown can take 6 s longer. A client that keeps its connection outside a pool can fail one call after a long pipeline.
- **Tests.** `TestShutdownAbortsAPipelineThatItMayCut` and `TestAbortBetweenPipelinesFailsNoCall`.
