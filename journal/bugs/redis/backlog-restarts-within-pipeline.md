# The limit of a go-redis pipeline restarts within it

- **Found by** a model that tested the gateway, with overlapping pipelines of 40,000 commands of 64 bytes each.
- **Symptom.** A pipeline can outlast the timeout of go-redis, which resends it, so its first commands apply again.
- **Cause.** The protocol does not mark the end of a pipeline. A read that empties the socket and ends between two commands counts as one, and restarts the 4 s.
  In a trace, that happened just after the expiry, when the refusals let the gateway catch up with the sender.
- **Partial fix.** An expired backlog keeps its start if input arrives before its last replies are written. After a read of at least 32 KiB, those replies
  wait up to 100 ms for input. Before, 11 of 40 pipelines applied again; without the wait, 1 of 40; with it, 2 of 120. Those runs are too few to show the wait's effect.
- **Cost.** The last replies of a large expired pipeline take 100 ms longer. In full-duplex mode, commands that arrive while an expired backlog is answered expire too.
  No command expired wrongly in 2 minutes each with and without TLS of single commands, pipelines, large replies, auto-pipelining, full-duplex mode with 200 callers,
  and commands that follow an expired pipeline.
- **Tests.** `TestExpiredPipelineOfGoRedisEndsWithItsLastReply`, `TestUnfinishedBatchKeepsAPipelineOfGoRedisExpired` and `TestOnlyALargeExpiredPipelineWaitsForItsRest`.

## A full receive buffer looked like the end

- **Symptom.** On loopback the sender refills the socket at once, which hides most cases. Behind a proxy that takes 2 ms to react to an opened TCP window,
  15 of 24 pipelines of 40,000 to 300,000 commands applied again.
- **Cause.** In traces, the gateway emptied a receive buffer of about 128 KB while the rest of the pipeline waited in the sender.
- **Fix.** 32 KiB of input without an empty socket is a burst. For 100 ms after one, an empty socket ends a backlog of go-redis only if it is still empty once the commands have run.
  An expired backlog waits for input after any burst. None of 40 pipelines applied again with 2 ms, and none of 40 with 30 ms.
- **Test.** `TestFullReceiveBufferKeepsThePipelineLimit`.
- **Cost.** One more read after a large pipeline. It caused [refused streams](full-duplex-stream-fails.md) and a [late reply](late-reply-applies-twice.md), whose fixes narrow both rules.

| Attempt that failed | Applied again, of 24 | Reason |
| --- | --- | --- |
| No read that empties the socket ends a backlog | 9 | Not traced. An expired backlog did not wait after a small read |
| Only a read below a quarter of `SO_RCVBUF` does | 8 | Not traced |
| Only a read below 32 KiB does, and an expired backlog waits after any large one | 6 | The read that empties a full buffer can be small |

## Open

The limit still restarts if the network itself pauses between two commands: outside a burst, or until the gateway has answered all that it has.
The guarantees called that a limit that Valkey shares, but Valkey finishes the rest in time. On real processes, go-redis 9.24 with its defaults sent one `INCR` and 20,000 × (`INCR`, `SCAN`)
through a proxy that paused after the second command. With a pause of 1.5 or 2 s, the first `INCR` applied twice in 4 of 4 runs, and once on Valkey. With none or 0.5 s it applied once, in one run each.
So it is an open bug, and `TestEmptySocketRestartsThePipelineLimit` is expected to fail.

An abort is true in both histories, but no rule was found that spares healthy clients. The rest of a pipeline that arrives after the earlier replies has the same bytes and times as the next pipeline of a busy client.
A gateway that keeps the limit for the first fails the second after 4 s. Input that arrives before those replies can likewise be a full-duplex stream.
