# Four bugs of feeds, subscriptions and scripts are open after a second test

A model tester showed each on real processes, with a control. No fix has been tried; each has a test that is expected to fail.

| Known issue | How it showed | Cause | A possible fix |
| --- | --- | --- | --- |
| `resubscription-gets-nofeed` | The gateway restarted between `feed remove` and `feed create`. ioredis 6 stayed silent, ioredis 5 ended its process, and node-redis recovered | Only the gateway that has closed the subscribers knows of the removal | The catalog keeps the prefixes of removed feeds. A close for every missing feed would hide a wrong prefix from a first subscriber |
| `late-gateway-omits-merged-writes` | One second after the step to cluster version 5, 100 pipelined `MSET`s had 4 of 200 events | A gateway marks merged writes only after a lookup has reported that version, and the store takes unmarked ones | The store refuses steps that were built for an earlier version, and the gateway builds them again. More lookups only shorten the gap |
| `patterns-delay-other-subscribers` | With 500 patterns of 2 kB, one message on a channel of 4 kB delayed another subscriber by 17 to 26 s | The executor of feeds matches each pattern, and so does each `PUBLISH`, under the broker's lock | Match in the subscriber's goroutine. The count that `PUBLISH` returns also needs a linear matcher and a limit of patterns |

**Tests.** `TestResubscriptionOnAnotherGatewayWaitsForTheFeed`, `TestFeedHasEachWriteOfAGatewayThatHasYetToLearnTheVersion`, `TestPatternIsMatchedOutsideTheExecutorOfFeeds` and `TestRunawayJobOnAChangingKeyGetsItsTimeLimitOnce`.
