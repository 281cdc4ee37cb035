# Bug: history-locks-stay-without-catalog

- **Found by:** a model that checked clients' histories.
- **Symptom:** A dead gateway's lock stayed while the catalog was down.
- **Cause:** The resolver first asked for routes when it needed them.
- **Fix:** Every node reads the routes at its start and each minute. A node that starts during the outage still has none.
- **Test:** `TestAbandonedLocksEndWithoutTheCatalog`. On real processes the key was readable after 0.6 s.
- **Cost:** A route table and a catalog connection in each node.

## Open: `restarted-leader-keeps-locks`

A leader that has started since cannot find the anchor's group, although that runs. The intent could store its addresses, which changes a log entry, and was not built.
`TestAbandonedLocksEndOnALeaderThatStartedWithoutTheCatalog` is expected to fail.
