# A gateway without memory to read ahead blocked a client's write until its timeout

- **Found by** a model tester of the abort.
- **Symptom.** With `--memory-mib 64` and 200 Mbit/s, a pipeline of slow commands and then 50 or 90 MB applied 4 times with go-redis and 11 times with `redis.asyncio`. Valkey and 0.3.0 applied it once.
- **Cause.** The abort at a third of the timeout needed 64 MiB of waiting input. With less memory, the write stayed blocked for half of the timeout or more, and its rest then took too long.
- **Fix.** A write that waits for the gateway's memory is aborted at a third of the timeout too.
- **Options.** That for every redis-py would abort more bulk loads of the synchronous client, which needs no abort. So one that has run 4 MiB by then keeps half of the timeout.
- **Cost.** While memory is short, a long pipeline of go-redis is aborted after 1 or 1.7 s, instead of expiring after 2 or 4 s.
  With the default memory, 10 or 11 of 16 concurrent pipelines of 40,000 distinct scripts are aborted. Before, each got exact refusals.
- **Limits.** Any blocked time causes a resend if the transfer alone needs nearly the whole timeout, and the size of the rest is unknown. This is by calculation.
- **Open:** `other-pipelines-abort-redis-py`: of ten concurrent pipelines of 45 MB from synchronous redis-py, one to four were aborted with the default memory.
  In version 7.4, only `redis.asyncio` sends both `CLIENT SETINFO` before it reads, which might tell the two apart.
  That was rejected from its source: those are two writes, between which its event loop may run. So only a delay of the first reply could show the synchronous client, and a busy loop would imitate it.
  Each mistake would turn an abort into up to 11 applications, and each connection would pay the delay. The handshake of version 8 was not available to check.
- **Test.** `TestPipelineIsAbortedWithoutMemoryForItsWrite`.
