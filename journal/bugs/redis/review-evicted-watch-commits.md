# An evicted connection lost its WATCH

- **Found by** a model that reviewed the gateway.
- **Symptom.** At `--max-connections`, ioredis reconnected without its `WATCH`, and its `EXEC` overwrote another client's write.
- **Cause.** A connection counted as idle whatever transaction state it had. The idle timeout and SIGTERM had the same mistake.
- **Fix.** None of the three closes a connection within `WATCH` or `MULTI`. After the idle timeout, the gateway frees 16 KiB or
  more of such state, and the next `EXEC` fails.
- **Test.** `TestEvictionSparesTransactions`, `TestIdleTimeoutSparesTransactions` and `TestShutdownWaitsForTransactions`.
- **Cost.** A client that abandons a `WATCH` keeps its connection slot. At the limit, a new client is then refused, as by Valkey.
