# After a cut, each new client locked the stock

- **Found by** the fleet benchmark. With 15,000 checkouts a second from 3,200 clients, 88 to 100% failed for three seconds.
- **Symptom** (measured, one run). The stock's leader answered 5,490 prepares with a conflict in one second, and granted about 250. Those locks failed 2,058 commits, and 844 succeeded.
- **Cause.** The first cut put the ticket, the stock and the buyer on three groups. Without any conflict, a coordinator took the group with most steps as the anchor, and among equals the first: the ticket's.
  A bounded decrement counted only within one group, or once a key was hot.
- **Fix.** A bounded decrement counts as one conflict, and decides between equals. That also holds if a group has refused it without naming its owner.
- **Test.** `TestNewCoordinatorDoesNotLockAStock`.
- **Cost.** A transaction with a stock on one group and several keys on another prepares those keys, even if the stock is not hot.
