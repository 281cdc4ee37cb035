# A removed catalog node served the live dashboard to users that were removed later

- **Found by** a model tester of access control.
- **Symptom.** After `node remove catalog-1` and `user remove analyst`, that node's `/api/state` answered the analyst with a state under a second old.
  The HTTP pages of a gateway without its first users likewise accepted a removed built-in user.
- **Cause.** The catalog refuses a removed node's heartbeat, and only its reply has the users. The dashboard polls the leader on another connection, which nothing refuses.
- **Fix.** HTTP admits a user only on a table that is loaded and not *suspended*. A node suspends its table from its start until its first registration has ended, and from a refused
  registration until an accepted one. The built-in `admin` and the metrics password depend on no table, and always pass.
- **Options.** Users in the refusal would arrive after `user remove` has returned, because the command waits for no removed node. Refusing users whenever the catalog is silent would take the metrics away in each outage.
- **Cost.** Other passwords get 401 for up to a second after a start, and in a cluster that is not initialized.
- **Limit.** A removed node that starts during an outage of the catalog admits its stored users until the first refusal.
- **Tests.** `TestRemovedNodeAdmitsNoUserToItsPages`, `TestOnlyTheBuiltInAdminHasAGrantWithoutACurrentTable`.
