# Open: a Redis client's resend after a lost reply applies twice

- **Found by** a model that checked clients' histories. The manual had it as a limit.
- **Symptom.** go-redis with default options called `Incr` once while its gateway crashed, and got 2. Valkey does the same after a
  lost connection.
- **Cause.** The client sends the command again on a new connection, and the protocol gives a command no identity.
- **Tried.** No server can fix it. In one run, an `INCR` commits, the connection breaks before the client reads the reply, and the
  client resends. In another, the client reads the reply, the connection breaks at the same instant, and the application calls
  `INCR` again. The server receives the same bytes at the same times in both, and a TCP acknowledgement does not show that a
  client has read anything. It must skip the second command in the first run, and apply it in the other. It could refuse it in
  both, but only by refusing every client's copy of any command whose reply was not confirmed, on all gateways and with no time
  limit: one crash would stop each busy counter. Numbering commands needs the client's help, which is what `IDEMPOTENT` is.
- **Test.** `TestResendAfterALostReplyAppliesOnceOnlyWithAnID`, for a [stated limit](../../../docs/reference/guarantees.md#resends-of-redis-clients). It also shows that `IDEMPOTENT` applies once.
