# A large read of changing keys always timed out on a network with latency

- **Found by** a model that tested the fixes of transactions.
- **Symptom.** With 5 ms of delay and 80 writes a second, 18 of 18 `MGET`s of 10,000 to 20,000 keys got `ERR not applied: timed out`.
- **Cause.** An attempt at [the overload by large reads](large-reads-overload-slow-group.md) never locked all keys without the time for four
  more attempts. With latency the locks need fewer round trips than that, and each further attempt found new changes.
- **Fix.** That attempt is undone. It was in no release.
- **Test.** The finder's case passes again. CI has no test with that latency.
- **Cost.** The overload by large reads is open again.
