# A gateway that started served removed users and revoked certificates

- **Found by** a model that read the code, and then restarted a gateway with the catalog while four Redis clients
  repeated `AUTH` and `INCR` with the password of the removed user `write`. Four increments applied.
- **Cause.** A gateway stores no users. Until its first heartbeat it knew only the built-in ones, with their default
  grants and no revocations. Their operations waited for routes, and routes arrive before that heartbeat.
- **Options.** Refusing `AUTH` until then fails clients that treat that error as final, although the wait is normally
  milliseconds. Not accepting connections hides the reason, and `PING`. A stored table would give gateways a disk.
- **Fix.** A login that precedes the first table is provisional. A Redis command on keys waits for the table for half of
  its timeout, and runs only if the login is still valid. The relay refuses requests, which Go clients repeat. `AUTH` of
  a named user waits likewise; it used to fail at once while the routes were missing.
- **Tests.** `TestGatewayWithoutUsersQueuesNoOperation`, `TestLoginBeforeTheFirstTableNeedsConfirmation`.
- **Cost.** One atomic load for each Redis command and each relayed request.
