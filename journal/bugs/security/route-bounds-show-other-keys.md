# The bounds of routes show keys outside a user's prefixes

- **Found by** a model that [audited the limits of access control](../../design/limits-and-bugs-of-access.md). The manual stated it as a limit.
- **Symptom.** A user with the prefix `seat:` looks up the routes, and receives a bound that is a whole key below `order:`. It sees no value.
- **Cause.** Lookups and redirects give every client the routes as they are.
- **Fix.** Open, and none was built. The bounds would have to be clipped to the prefixes in lookups and in redirects, and a page of routes must have no gap, also for released clients.
- **Test.** `TestRoutesShowNoKeyOutsideAUsersPrefixes` is expected to fail.
