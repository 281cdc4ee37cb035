# While the catalog is down, a gateway without subscribers refuses `SUBSCRIBE`

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** No catalog node answers.
- **Symptom.** `SET` and `PUBLISH` succeeded, while each `SUBSCRIBE` and `FEED.READ` timed out.
- **Cause.** `startReader` always begins with `LocateFeed`, and the gateway closes its reader of messages with the last subscription. Fixed texts hide
  the reader's error.
- **Fix.** After 250 ms without an answer, and from then on at once, a gateway answers from its engine's routes and the feeds that it has seen. A cursor
  names its feed, and groups refuse a removed feed or a wrong span. One call at a time probes the catalog. A timeout names the reader's last error.
- **Not chosen.** Always starting from the cache would spare the catalog, but only that tells a removed feed from a wrong prefix.
- **Limit.** `$`, a snapshot and a mirror need a feed that the gateway has used, because nothing else names it.
- **Test.** `TestSubscriptionsAndFeedReadsNeedNoCatalog`, on real processes, with a gateway that has never had a reader. It replaces a simulation without a gateway.
