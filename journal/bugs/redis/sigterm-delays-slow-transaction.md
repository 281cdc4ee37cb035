# On a slow link, SIGTERM delays an EXEC beyond the timeout of go-redis

- **Found by** a model that tested the [fix for slow pipelines](sigterm-delays-slow-pipeline.md).
- **Symptom.** A proxy delivered a `TxPipeline` over 4.5 s, or 2.5 s for go-redis 9.21. With a SIGTERM after 0.3 s, the client reported a timeout in 6 of 6 runs.
  It did not resend, and the transaction applied once.
- **Cause.** No byte is withheld within `MULTI`, so each pause between two commands restarts the backlog. The transaction never seems long, and its last byte is withheld.
- **Attempt, not kept.** During a shutdown, `restartArrivals` also kept the start within `MULTI`. All 6 runs were answered in time, but with `ERR not applied`.
  That would also fail transactions that are just fast enough to succeed now.
- **Fix.** That for a [late signal](sigterm-delays-slow-pipeline.md), which changes no deadline. All 6 transactions succeeded in time.
- **Cost.** See there.
- **Test.** `TestShutdownWithholdsNothingFromASlowTransactionOfGoRedis`.
