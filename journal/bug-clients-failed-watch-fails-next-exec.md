# A failed WATCH discarded a later transaction of a pooled connection

- **Found by** a model that tested the clients.
- **Symptom.** After a `WATCH` had raised `not applied`, an unrelated pipeline of redis-py on the same connection raised
  `WatchError`, and wrote nothing.
- **Cause.** A failed `WATCH` makes the next `EXEC` return null, which protects a client that overlooks the error. redis-py sends
  no `UNWATCH` after it.
- **Fix.** For a client that announces itself as redis-py, which raises the error, a failed `WATCH` watches nothing.
- **Open.** Releases of redis-py before 5.0 do not announce themselves. For an unknown client the gateway cannot tell whether the
  error was noticed, and a null that applies nothing is safer than a commit without its condition.
- **Test.** `TestFailedWatchOfRedisPyWatchesNothing`, which also requires the null for other clients.
- **Cost.** None.
