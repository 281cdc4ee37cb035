# Limits and bugs of access control

**Problem.** The manual of release 0.3.0 stated some defects of access control as limits, and its known issues had others. A model decided each on the code of release 0.4.0.
A limit is a bound of the design, or a case in which no more evidence can be had. Anything else is a bug.

| Case in 0.3.0 | Verdict | Reason |
| --- | --- | --- |
| A gateway that starts without a catalog leader admits a removed user | [Fixed](../bugs/security/first-users-from-lagging-group.md) | |
| So does one whose catalog node lags | [Fixed](../bugs/security/first-users-from-outdated-catalog-node.md) | |
| A server that is cut off from the catalog keeps a removed user | [Fixed](../bugs/security/cut-off-server-keeps-users.md), but for `cut-off-group-keeps-users` | The group cannot tell that from an outage of the catalog, which must not stop a sale. It stays a bug, because the command or a gateway may still reach the group |
| Clients trust a revoked server | Bug: [`clients-trust-revoked-server`](../bugs/security/clients-trust-revoked-server.md) | A running Go client could be told. A first connection has no such evidence |
| A gateway of 0.2.0 enforces no revocation or limit | Limit | That release has no users, and nodes do not see a gateway's clients. Its certificate can be revoked |
| A `write` certificate with `serverAuth` has no limits | Limit | That is the definition of a gateway's certificate, and only its authority can issue one |
| The bounds of routes show others' keys | [Fixed](../bugs/security/route-bounds-show-other-keys.md) | |
| A writer without a rate reports any load, or occupies the interpreters | Limit | The rate is the bound. With one, its reports are ignored and its scripts are charged |
| A writer exhausts the session table | Bug: [`writer-displaces-sessions`](../bugs/security/writer-displaces-sessions.md) | A rate does not prevent it |
| A rate counts no size, feed or backup | Limit | Its unit is an operation. A value has a size limit, and backups have a budget of their own |
| Each new server admits the whole rate for 2 s | Limit, and [fixed](../bugs/security/bursts-exceed-rate.md) for bursts less than 10 s apart | A server knows the others' load only after a heartbeat. Waiting for the catalog would throttle a user within its rate |
| A reader's abandoned locks delay writes | Bug: [`read-role-locks-delay-writes`](../bugs/security/read-role-locks-delay-writes.md) | Several versions of each key would end it |
| `read.pem` can pause writes | Bug: [`read-role-pauses-writes`](../bugs/security/read-role-pauses-writes.md) | Only the default is at fault |
| A reader overstates its backlog | Bug: [`read-role-reports-false-load`](../bugs/security/read-role-reports-false-load.md) | A leader cannot verify a report, but could ignore it while it is idle |
| A user at ten times its rate raises another's p99 | Missed target | It is a [figure of real processes](named-users.md#what-the-excess-costs-others), which no test can show. It was not measured again |
| Audit lines are dropped once 4 MiB of the log are unread | Limit | The other choices are unbounded memory, or a server that stops for its log's reader. The log states the count |
| Disks and backups are not encrypted | Limit | The product has no such feature, and promises none |
| A password's hash is one salted SHA-256 | Limit | A [slow hash](named-users.md#the-credential-of-a-go-client) would give unauthenticated peers a server's cores. Passwords are random, or have 16 bytes |
