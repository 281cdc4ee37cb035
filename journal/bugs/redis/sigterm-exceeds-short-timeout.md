# A shutdown made each busy client with a timeout of 1 s apply a command twice

- **Found by** a model reviewer of the design.
- **Symptom.** 20 of 20 clients with the defaults of redis-rb applied an `INCR` twice at a gateway's SIGTERM; on Valkey, 0 to 2 did.
- **Cause.** To find the end of a pipeline, a shutdown withholds the last byte of its replies, the second time for 1.0 to 1.1 s. That assumed a timeout of 2 s or more.
- **Fix.** Only a library that has named itself keeps those delays. Any other waits 0.1 and then 0.3 s after a short pipeline, and 0.5 and 0.7 s after a long one, each plus a poll of 0.1 s.
  That includes the guess "go-redis 8", because redis-rb also writes lowercase names.
- **Options.** Answering input under 512 bytes and closing at once leaves the duplicate for one `SET` of 1 KB. It also cuts a pipeline whose first write is small, as with redis-py and hiredis before a large value.
- **Cost.** A pipeline of an unknown library is cut by shorter pauses: two in a row that each end just after a release, or one from 6 s after the signal. Valkey cuts it at any pause.
  A timeout below 0.4 s, or below 0.8 s with long pipelines, still causes a resend.
- **Test.** `TestShutdownDelaysNoReplyBeyondAShortTimeout`. `TestShutdownCutsNoPipelineAtAShortPause` now names its library.
