# A delayed repeat still applied twice if the client's clock was ahead

- **Found by** a model that tested the fix for repeats that wait in sockets.
- **Symptom.** With the client's wall clock 55 s ahead, a repeat that had waited at a paused gateway applied again.
- **Cause.** That fix takes the birth of a session as a time before all its attempts. A client's first session took its
  birth from the local wall clock.
- **Fix.** The catalog sends the cluster time with the routes, which a direct client needs before its first attempt. A
  client of a gateway sets the birth at the first reply, which also precedes every attempt. A gateway that has no
  cluster time yet reports one that the groups refuse.
- **Test.** `TestNoSessionIsBornAfterItsFirstAttempt`.
- **Cost.** No further round trip. The fix is in the client, so a program that is built with release 0.1.0 keeps the bug
  in its first minute.
- **Regression.** [A crash failed the first write](../time/gateway-without-time-fails-resend.md) through a gateway that had no cluster time.
