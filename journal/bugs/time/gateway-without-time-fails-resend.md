# A crash failed the first write through a gateway without the cluster time

- **Found by** a model that tested sessions, in the [fix for fast clocks](../idempotency/core-fast-client-clock-repeat-applies-twice.md).
- **Symptom.** A gateway was upgraded before the catalog. At a crash of that gateway or of the leader, a Go client's first write ended with `ErrResultExpired` and an
  unknown outcome. It had not applied.
- **Promise.** No answer was wrong, but a client must get the same outcomes through a gateway, also when that ends. Release 0.1.0 states no order for an upgrade.
  And a gateway also lacks the time without mixed builds, while the catalog nodes that it reaches are recovering or have no time themselves.
- **Cause.** Such a gateway reports the time 1, so that the groups refuse the client's session. After a lost attempt, the client could not tell that refusal from
  a forgotten session.
- **Fix.** The client gives such a session the birth 0. A group accepts only births above its floor, which starts at 0 and never decreases, also in release 0.1.0.
  So no attempt has applied, and the client sends the write again in a new session, within the [same 15 s](../idempotency/history-short-retention-fails-resend.md) as after
  a final refusal.
- **Rejected.** Treating every birth in 1970 as refused: a cluster whose clocks start there accepts it.
- **Test.** `TestFirstWriteSurvivesAGatewayWithoutClusterTime`. On real processes with nodes of release 0.1.0, 5 of 6 writes failed before, and 0 of 12 now.
- **Cost.** None. The fix is in the client. A program that is built with release 0.1.0 keeps the bug for a session that it starts after a reply of such a gateway.
