# A subscriber that reached another gateway while its feed was replaced got no further message

A model tester of feeds found it. The gateway restarted between `feed remove` and `feed create`. ioredis 6 stayed connected and silent, and ioredis 5 ended its process.

**Cause.** Only the gateway that had closed the subscribers [knew of the removal](resubscription-ends-silently.md), and only for 10 minutes. A mirror that had outgrown its limit got an error on every gateway.

**Options.** A resubscription has the same bytes as a first `SUBSCRIBE`. An error and then a close suits a library that keeps its channels, but ioredis forgets them at the error.
A close for every missing feed would hide a wrong prefix. An error after a confirmation reaches ioredis as an event, but would become the reply of any command in transit.

**Fix.** From cluster version 5 the catalog keeps the last 64 removals, which replaces the gateway's own record. A prefix that has had no feed gets `NOFEED` as before, and a removal is temporary for 10 minutes.
After those, and for a mirror that is too large, a connection without subscriptions always closes: without a reply for ioredis, and after the error for the others.

**Cost.** In those two cases a first subscriber with ioredis reconnects without a limit, and the cause is only in the gateway's log. A feed that was removed below version 5 gets `NOFEED`, as in release 0.3.0.
So that such clients do not scan a large prefix continuously, its refusal stays for four times the scan's duration, even if the keys are deleted meanwhile.

**Tests.** `TestResubscriptionOnAnotherGatewayWaitsForTheFeed`, `TestMirrorBeyondTheLimitIsRefusedAndOthersAreCounted`, `TestFailureOfAPossibleResubscriptionClosesTheConnection` and `TestCatalogKeepsTheLastRemovalsOfFeeds`.
