# While the catalog is down, a gateway without subscribers refuses `SUBSCRIBE`

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** No catalog node answers.
- **Symptom.** `SET` and `PUBLISH` succeeded, while each `SUBSCRIBE` and `FEED.READ` timed out.
- **Cause.** `startReader` always begins with `LocateFeed`, and the gateway closes its reader of messages with the last subscription. Fixed texts hide
  the reader's error.
- **Status.** Open. A possible fix: start a reader from the cached owners and feed, and pass its last error on.
- **Test.** `TestSecondSubscriptionNeedsNoCatalog`, marked as expected to fail.
