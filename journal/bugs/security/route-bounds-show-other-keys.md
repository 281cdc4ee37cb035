# The bounds of routes show keys outside a user's prefixes

- **Found by** a model that [audited the limits of access control](../../design/limits-and-bugs-of-access.md). The manual stated it as a limit.
- **Symptom.** A user with the prefix `seat:` looks up the routes, and receives a bound that is a whole key below `order:`. It sees no value.
- **Cause.** Lookups, redirects and the locations of feeds gave every client the routes as they are.
- **Fix.** Lookups and redirects clip each route to the user's prefixes, and a feed is located only for a span within one prefix. A page of routes must have no gap, so the keys between two prefixes
  get one route of generation 0, to a group of the user, which denies them. No message has changed.
- **Failed first.** A lookup had only the requested part of a route, so `TestUsersHoldAfterRestartsWithoutTheCatalog` found a client that needed the catalog for another part. Each lookup now has all clipped routes.
- **Rejected.** Extending the user's own routes over those keys: a client whose user gains a prefix would keep such a route in place of an older, real one.
- **Cost.** Up to three more routes in a lookup for each prefix. A leader encodes a route anew for each redirect if it crosses the bound of a prefix. If the group of a route of generation 0 is removed, a running client of release 0.3.0 gets timeouts instead of
  denials for those keys; a current client replaces the route.
- **Tests.** `TestRoutesShowNoKeyOutsideAUsersPrefixes`, `TestRedirectShowsNoBoundOutsideAUsersPrefixes`, `TestFeedsLocationShowsNoKeyOutsideAUsersPrefixes`,
  `TestClippedRoutesFollowMovesAndNewPrefixes`, `TestOneLookupHasAllPartsOfAClippedRoute`, `TestUserIsDeniedAfterItsGroupHasLostAllRoutesAndStopped`.
