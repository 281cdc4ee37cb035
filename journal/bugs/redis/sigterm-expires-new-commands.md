# A shutdown expired new commands of go-redis on arrival

- **Found by** a model that tested the [fix for slow pipelines](sigterm-delays-slow-pipeline.md).
- **Symptom.** From 4.2 to 6 s after a SIGTERM, the commands of a full-duplex go-redis got `ERR not applied` on a healthy cluster.
- **Cause.** That fix keeps the start of a backlog while a byte is withheld. The shutdown's own limit counted `--timeout` from the same start, so it
  passed before the connection got `READONLY`, after which the client retries.
- **Fix.** That limit counts from the last pause of the input again.
- **Test.** `TestNewCommandOfGoRedisKeepsItsTimeoutDuringAShutdown`.
- **Cost.** None.
