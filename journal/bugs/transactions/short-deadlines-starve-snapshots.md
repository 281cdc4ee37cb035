# Writers with short deadlines starved snapshots

- **Found by** a model tester of [the fix for timed-out commits](timed-out-checkout-stalls-sale.md), on real processes.
- **Symptom.** Most writers of shared hot keys had deadlines of 8 to 40 ms. 40 of 44 snapshots of those keys timed out, against 12 of 51 without those deadlines.
- **Cause.** A prepare timed out in its client while it waited at the leader, which knows only the latest deadline of its request. The discard overtook it and found no intent.
  The prepare then took the lock, and only the resolver released that, after 500 ms.
- **Fix.** A discard makes the leader refuse the waiting prepares of its transaction on that key.
- **Result.** Simulated, with 32 writers and 1 ms added to each frame, for four snapshots each:

  | Hot keys | Without short deadlines | With them, before | After |
  | --- | --- | --- | --- |
  | 2 | 0.2 to 0.3 s | All time out | 0.2 to 0.5 s |
  | 8 | 0.3 to 0.4 s | 4.0 to 5.3 s | 0.2 to 0.4 s |
  | 32 | 0.5 to 0.8 s | 3.6 to 6.2 s | 0.5 to 0.8 s |

- **Rejected.** Searching the parked operations at each discard gave the same times, but costs the product of waiters and discards. The next check of the queue looks them up instead.
- **Cost.** One lookup for each Finish.
- **Limit.** A prepare that is in the log when its discard arrives, and then meets a lock, can still wait and take it. With 3 ms and 32 hot keys, snapshots take 1.6 to 3.0 s, against 1.3 to 1.9 s without short deadlines, and 3.3 to 11 s before.
- **Test.** `TestSnapshotsSucceedBesideWritersWithShortDeadlines`.
