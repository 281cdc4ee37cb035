# A short pause of a gateway let go-redis resend a slow pipeline

Open: `gateway-pause-causes-resend`.

- **Found by** a model tester of the core, who traced the duplicates that its checker of histories had reported.
- **Symptom.** go-redis 9.24 sent an `INCR` and 20,000 × (`INCR`, `SCAN`). The gateway was stopped from 3.5 to 5.5 s, and the `INCR` applied twice.
  It applied once without a pause, with that pause at 1 s, and against Valkey with a pause of 2 s at 5 ms or at 3.5 s. Measured on real processes.
- **Cause.** The gateway [ends a pipeline](resend-recognition-fails-other-calls.md) 0.5 to 1 s before its client's timeout. A stopped process cannot, so any stall that covers this margin suffices.
  Valkey has answered long before, and needs a stall of the whole timeout. The guarantee had claimed the same for the gateway.
- **The checker's own duplicates** were those of `uppercase-go-redis-8-resends`: its client sent only uppercase names, and so had no time limit. Without any fault, both of its slow pipelines applied again, and with lowercase names none of three.
- **Test.** `TestPauseAcrossTheClientsTimeoutCausesNoResend`.

| Option, on paper | Why not |
| --- | --- |
| A larger margin | A longer pause still covers it, and more pipelines fail on a healthy cluster |
| Recognize the resend | That mechanism was [removed](resend-recognition-fails-other-calls.md), because it failed other calls. A stopped gateway also answers no question of the one that gets the resend |
| Leave the line of the abort with the kernel, to be sent at a time | A socket cannot withdraw queued bytes, and a paused machine sends none either |
| Commit a pipeline only at its end | Its replies precede that end, and it has no bound on its size |

**Why it stays open.** The first attempt has applied in part before the pause, and nothing reaches the client until its timeout. The resend then has the bytes of a new call. `IDEMPOTENT`, or `MaxRetries: -1`, prevents it.
