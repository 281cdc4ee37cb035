# `SCRIPT LOAD` was outside a user's rate, and occupied all interpreters

- **Found by** a model tester of access control.
- **Symptom.** A user with `--rate 10` loaded distinct scripts of 55 KB from 100 connections. Every script of another user failed with `other scripts occupy all interpreters`.
- **Cause.** A command without keys counted as nothing, and only a script's run was charged, not its compilation.
- **Fix.** All time in an interpreter's slot is charged. A review of each command and call found the same mistake in these:

| Work | It now counts |
| --- | --- |
| `SCRIPT`, `PUBSUB CHANNELS`, `PUBSUB NUMPAT` | One. So they also wait for a starting gateway's users; a removed built-in user could run them before |
| Those, `CLIENT`, `COMMAND`, `CONFIG`, `INFO` and `UNSUBSCRIBE`, with up to 64 Ki arguments and 4 MiB | One for each 64 arguments and each 4 KiB. Libraries send small ones when they connect, and a refusal would fail the connection |
| The search for the issuer of a `SCAN` cursor, which may call every catalog node | The page's first operation precedes it |
| Calls of methods, such as the status and lookups of routes | A budget on each server. Taking them from the rate would leave a throttled client without routes |

- **Not changed.** The polls of feeds, the calls of backups and the sizes of values do not count, as the manual says. Any user's scripts can evict others' from the cache, who then get `NOSCRIPT`.
- **Tests.** `TestNamedUsers/commands_without_keys`, `TestCallsHaveABudgetThatEachReportRenews`, `TestGatewayWithoutUsersQueuesNoOperation`.
