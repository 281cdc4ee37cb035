# Checkouts timed out far below the capacity, depending on the names and the order of their hot keys

- **Found by** model testers of transactions and of the system's limits, in four forms. A seeded generator of sales then showed the others below.
- **Symptoms.** 94 to 97% of the checkouts timed out for one pair of names in 1,024, 80% after a leading `Check` of a flag, up to 71% of the first ones after a split, and 10 to 23% from the sell-out on.
- **Common cause.** Loans work only while every transaction has the same anchor and none locks a hot key. Each coordinator chose from its own history, and many paths led back to an exclusive lock or to a second anchor.
  One such transaction stops all others for three rounds, and their retries then made more of them.
- **Fix.** Coordinators order the candidates by what they all know, the transaction itself, and a group no longer lets a transaction that could share a key wait for it in ignorance.
- **Tests.** `TestNoCheckoutTimesOutBelowTheCapacity`, `TestCheckoutsThatReadFlagsUnderRandomFaults`, `hot_keys_test.go`, `transaction_hot_keys_test.go` and `TestRepeatThatWaitsForAPendingRecordHoldsNoOtherPrepareBack`.

| Cause | Change | Needs |
| --- | --- | --- |
| Two hot keys evicted each other from a direct-mapped table | `hotKeys` is a map with two generations | |
| One conflict made a buyer's key the anchor | A key that is used a quarter as often as another is no candidate, and advice holds until newer advice | |
| Two camps of coordinators swapped their anchors | Among current advice one order decides: bounded decrements, other writes, reads, and then the key | |
| Two unknown groups counted as one, and refused steps were locked | Each is prepared, and borrowed if it is hot | |
| Retries locked the key that had failed them | One conflict makes a key hot for the rest of its call | |
| Old prepares waited, and then locked a hot key in turn | For its first second, a prepare that could share a loan gets advice instead of waiting | |
| Borrowers stayed in a queue whose cause had left | They join the loan | |
| The lookup of a slow call waited for the whole lock, and held all borrowers back | A repeat waits for its pending record alone | |
| After a sell-out the copy of a busy loan looked idle, and its end aborted all borrowers | Each commit that uses the copy renews it | |
| A pending record made the lock of a read exclusive | It is shared | Cluster version 5 |
| A sold-out stock has no commit records, so it was lent | A step that would fail gets no loan | Cluster version 5 |
| The conflict of a commit taught nothing, and a misrouted commit waited for loans | It names the steps of other groups, or the loan's anchor | Cluster version 5 |

## Figures

Simulated: one to four hot keys, 4 to 500 new clients, up to 30 ms between replicas, 400 checkouts a second and a timeout of 2 s. Before these changes, 16 of the first 40 seeds failed checkouts, 13 of them most.
Afterwards none of 120 unused seeds did, and three had a checkout of over 1 s. Among the 31 hardest of 300 earlier seeds, one checkout timed out.

## What did not help

| Option | Result |
| --- | --- |
| A retry borrows all of its keys | Buyers' keys were lent and advised as anchors: 5 of 32 hard seeds failed, against 4, with twice the failures |
| After a commit's conflict, take the lowest hot key | That was often a buyer's. The conflict now names the anchor |
| After a commit's conflict, prepare every key to find the hot one; or ask for the groups again before a retry | No clear gain once the conflict had advice. Removed |
| A conflict with a holder of the same anchor confirms that anchor | New clients confirmed the flag that they began with |
| Advice that holds for 1 or 2 s; eight pieces of advice for each call | No clear gain |
| Lend the flag of a pending record | Not built. Every get of the flag would wait, and an absent key cannot be lent |

## Cost and limits

- A plan takes one more mutex once its client has had advice. A retry after a conflict may take a loan where it would have waited for a lock.
- `hot-keys-agree-on-anchor-late` stays open. If all of three or four hot keys are bounded decrements, the order tells nothing until a client knows each of them.
  With hundreds of new clients and 20 to 30 ms between replicas, 5 of the 31 hardest seeds then fail checkouts for the first seconds.
  The same happens if the buyer's key is a bounded decrement, as a balance is: with it, 1 of 60 seeds timed out 91% of its checkouts for all three seconds
  (`TestNoCheckoutTimesOutIfABuyersBalanceLooksLikeItsStock`). The rules below only moved the failures between the two cases, so none was kept. A new client cannot tell a hot key from a buyer's, so the groups would have to name the hot keys.

  | Rule | Seeds 259 and 261, with bounded totals | Seeds that fail checkouts, with a balance |
  | --- | --- | --- |
  | As now | 393 and 829 time out | 1 of 60 |
  | The lowest bounded decrement, hot or not | None | 3 of 60 |
  | That, and all bounded decrements borrow | None | 4 of 60 |
  | The first, once two of them are hot | None, but one or two in two other seeds | With bounded totals too, seed 403 has 1,242 failures instead of 135, and 261 none instead of 624 |

- Hot keys that share a group are still locked once by each new client, because their commits have no loan to learn from.
