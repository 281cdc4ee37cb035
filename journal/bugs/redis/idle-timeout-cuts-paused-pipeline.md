# A short idle timeout cut a paused pipeline

- **Found by** a model that read the gateway. It was not shown on real processes.
- **Symptom.** With an `--idle-timeout` below 6 s, a connection was closed in a pause of a pipeline with a write, which its client would resend.
- **Cause.** Evictions and shutdowns give such a pipeline 6 s, but the idle timeout did not.
- **Fix.** After a write, the idle timeout is at least 6 s.
- **Test.** `TestIdleTimeoutSparesAPausedPipelineWithAWrite`.
- **Cost.** Such a connection stays open longer than a shorter `--idle-timeout`.
