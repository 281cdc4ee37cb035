# A connection that had written and read no replies was never closed

- **Found by** a model that tested the clients.
- **Symptom.** 200 connections each sent one `SET` and 16 `GET`s of 1 MB, and read nothing. Other clients' large commands failed
  from then on.
- **Cause.** The fix for [resends](redis-sigterm-cuts-pipeline-between-writes.md) exempted a pipeline with a write from the
  timeout of a blocked reply, without another limit.
- **Fix.** Such a connection is closed once its client has neither read nor sent for 90 s, or for 30 s while memory is short.
  Within a writer's `WATCH` or `MULTI` that time is `--idle-timeout`.
- **Test.** `TestBlockedWriteEndsOnEveryConnection`.
- **Cost.** A client that resumes after such a pause finds its connection lost, and may resend. Large commands can fail for 30 s
  instead of 6 s. The 90 s [became the idle timeout](paused-client-resends.md).
