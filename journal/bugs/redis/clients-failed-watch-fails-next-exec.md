# A failed WATCH discarded a later transaction of a pooled connection

- **Found by** a model that tested the clients.
- **Symptom.** After a `WATCH` had raised `not applied`, an unrelated pipeline of redis-py on the same connection raised
  `WatchError`, and wrote nothing.
- **Cause.** A failed `WATCH` makes the next `EXEC` return null, which protects a client that overlooks the error. redis-py sends
  no `UNWATCH` after it.
- **Fix.** For a client that announces itself as redis-py, which raises the error, a failed `WATCH` watches nothing.
- **Open** for other libraries (`TestFailedWatchDiscardsNoLaterTransaction` is expected to fail). Releases of redis-py before 5.0 do not announce themselves. For an unknown client the gateway cannot tell whether the
  error was noticed, and a null that applies nothing is safer than a commit without its condition. A pool's next
  user and a client that has pipelined `WATCH` without reading its reply send the same bytes, so no rule serves both. Forgetting the
  failure after a delay would commit for a slow client, and closing the connection would [do so for
  ioredis](review-evicted-watch-commits.md).
- **Rejected on paper.** Reading the revision before the connection's next command: the client may have read the key on another connection by then, and would commit on a stale value.
- **Test.** `TestFailedWatchOfRedisPyWatchesNothing`, which also requires the null for other clients.
- **Cost.** None.
