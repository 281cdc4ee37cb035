# A quiet route kept a low in-flight limit for an hour

It showed during the measurements in [gateway-cost.md](../../measurements/gateway-cost.md). After one refusal, a much later burst on that
route took several round trips.

**Cause.** The limit grows only with successes.

**Fix.** A route without a backlog forgets its limit 5 s after the last retry delay.

**Test.** `TestQuietRouteForgetsItsInFlightLimit`.

**Cost.** The first burst after that time is sent whole, as on a new route.
