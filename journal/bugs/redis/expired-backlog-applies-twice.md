# Refusing an expired backlog outlasted the timeout of go-redis

- **Found by** a model that tested the gateway.
- **Symptom.** Eight default go-redis clients each sent 60,000 alternating `INCRBYFLOAT` and `INCR` commands in one pipeline. Without any fault, each pipeline's
  first command applied four times.
- **Cause.** The backlog expires after 4 s, which leaves 1 s to refuse it. Each expired command that reads and then writes still started a queue and a goroutine.
- **Fix.** `Combiner.Submit` refuses an expired request itself. On four cores, all of 16 pipelines ended within 4.6 s and applied once.
- **Test.** `TestExpiredRequestIsRefusedWithoutAQueue`.
- **Cost.** None.
- **Limit.** A refusal still takes about 2 µs, so a backlog several times as large can exceed that second.
