# One checkout that times out stops all others for half a second

- **Found by** a model tester of histories, on real processes without a fault.
- **Symptom.** 32 buyers changed two hot counters on two groups. They made 3,300 checkouts/s beside a reader that polled both counters each 100 ms, and 2,700 beside a caller whose deadline passed
  during its commit, under twice a second. Beside both they made 770, and the median read rose from 12 to 159 ms. In another load, where a quarter of the calls had a deadline of about 30 ms,
  88% of the `MGET`s of 172 keys and a quarter of the snapshots timed out. None did without those deadlines.
- **Cause.** After a commit with an unknown outcome, the coordinator leaves its intents to the leaders as if it had died (`abandonAttempt`), although the answer is usually a few milliseconds away.
  Such an intent keeps the loan open for 500 ms. A read of the lent key waits for it, and holds all new prepares back meanwhile.
- **Fix.** The coordinator sends one Resolve at once, and then the Finishes and the Forget. After 500 ms without an answer it leaves the intents to the leaders, which send one for each intent.
  The protocol has always permitted that, and the seeded simulations of transactions cover it with their timeouts.
- **Cost.** A Resolve that overtakes its commit prevents it. Its caller has already had an unknown outcome. An overloaded group [sheds Resolves](limits-resolves-starve-commits.md).
- **Tests.** `TestALiveCoordinatorEndsTheLocksOfATimedOutCommit`, `TestALiveCoordinatorDiscardsTheIntentsOfAPreventedCommit`.
