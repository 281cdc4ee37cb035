# A large DEL outlasted a shutdown, which then cut its pipeline

- **Found by** a model that tested the commands on over 128 keys.
- **Symptom.** With 20 pipelines that each had a `DEL` of 60,000 keys, a shutdown took up to 32 s and closed connections within their
  pipelines. A client that resent one applied its `INCR` twice.
- **Cause.** A `DEL` that had begun before the signal kept extending its deadline. It returned after the 7 s for which a shutdown reads
  a connection without a pause.
- **Fix.** The extensions end 4 s after the signal. The command checks that before each attempt, after each window of prepares, and before
  its commit.
- **Tests.** `TestWaitingDeleteExpiresDuringAShutdown` and `TestLargeDelete/deadline`. With those pipelines, the shutdown takes about 7 s
  and cuts none.
- **Cost.** Such a `DEL` gets `ERR not applied`.
