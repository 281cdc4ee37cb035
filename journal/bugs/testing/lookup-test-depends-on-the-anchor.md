# A test of the checkout example depended on the choice of the anchor

**Found by** a model that repeated the tests of real processes. `TestCheckout/failed_lookup` failed in 4 of 4 runs once coordinators preferred a stock as the anchor.

**Cause.** The test paused the group of the order, and needed the stock to refuse the repeat. An anchor's step runs only in the commit, after all prepares. So the repeat rightly timed out as not applied,
and never reached the lookup.

**Fix.** `TestFailedLookupOfAnOrderHasAnUnknownOutcome` has the same timeouts and assertions. The buyer's limit is reached too, on a third group, so a prepare is refused with either anchor.

**Cost.** The test starts a cluster of its own.
