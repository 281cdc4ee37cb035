# The end of a detour dropped the large results of its writes

- **Found by** a model that traced a failure of `TestWhileRangesMove`, on a host with a load average of about 130 on 32 cores.
- **Symptom.** A pipeline of `GET` and `EXPIRE` on a value of 1 MiB got `ErrResultExpired`, without an election. A follower had found its leader unresponsive for a moment.
- **Cause.** When the direct path answered again, the client closed its detour, and resent the calls in flight. A group stores only 4 MiB of results, so the others were on the closed connection alone.
  The simulation shows that. That it was the cause of the real failure is inferred, because a gateway logs no detour.
- **Wrong guesses.** [The closing of a stalled receiver](write-results-have-no-flow-control.md) needs 10 MiB, and the chain has 8. About 2,000 repeats of that pipeline during moves showed nothing:
  178 alone, 64 with pauses of the gateway, 233 with pauses of random nodes, 461 on starved cores, and 1,032 with pauses of whole groups.
- **Fix.** A detour with calls in flight stays open for 10 s, for which a call also awaits its first attempt.
- **Cost.** A follower holds that connection 10 s longer.
- **Test.** `TestEndOfADetourLosesNoResult`.
