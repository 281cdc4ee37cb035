# A forgotten WATCH keeps a gateway from exiting

- **Found by** the model that fixed [the loss of a `WATCH`](review-evicted-watch-commits.md), as the cost of that fix.
- **Symptom.** After SIGTERM, a gateway runs for as long as a writer's connection stays within `WATCH` or `MULTI`, instead of 10 s.
  Its log names the connection, and a second signal ends it.
- **Cause.** An exit closes the connection. ioredis then connects again without its `WATCH`, and its `EXEC` commits unconditionally.
- **Why no fix is safe.** A client that has forgotten its `WATCH` and one that is slow send the same bytes: none. The `MULTI` on the
  new connection is the same as that of a client that never watched, so no other gateway can refuse it.
- **Tried.** Closing after 7 s [dropped a `WATCH`](redis-sigterm-cuts-pipeline-between-writes.md). On paper: making the next `EXEC` fail
  needs the connection to stay open; an unsolicited error before the close is no reply to any command, so a library may ignore it;
  closing only for libraries that report a lost `WATCH` would rely on a name that a client also sends with raw commands.
- **Test.** `TestShutdownWaitsUntilUnwatch`. It is a [stated limit](../../../docs/reference/guarantees.md#resends-of-redis-clients).
