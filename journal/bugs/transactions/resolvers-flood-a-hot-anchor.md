# On 200 groups, the resolvers took the stock's leader although it shed them

- **Found by** the fleet benchmark, with 80,000 checkouts a second offered. 98% failed.
- **Symptom** (measured, one run). The stock's leaders refused 50,000 to 98,000 operations a second, and applied 1,400 to 7,400 commits. One spent 22% of its CPU time in TLS handshakes, two thirds of it as a client.
- **Cause.** Once commits wait for 500 ms, their intents become old on all other groups. Each leader sent a resolve for each, and a first attempt passes the limit of its engine. It repeated those that were shed
  for 2 s, in small frames, also after the coordinator had ended the intent. The stock's leader in turn dialed every group to finish its late commit records, which their coordinators were doing too.
- **Fix.** A leader begins with one resolve for each anchor, and sends four more after each that was not shed. A shed one waits for 100 ms. The records of an anchor that has 64 are left to their coordinators
  for 2 s while others arrive; no key waits for those.
- **Tests.** `TestResolvesOfOneAnchorMultiplyOnlyWhileNoneIsShed`, `TestOnlyNodesWaitLongAfterAShedResolve` and `TestLateRecordsOfAHotAnchorAreLeftToTheirCoordinatorsWhileCommitsArrive`.
  `TestGoodputOfCheckoutsAboveTheCapacityOfALockedKey` was the expected failure `locked-hot-key-loses-goodput`, and now holds on six seeds (simulated). That load was not repeated on real processes.
  There, an overloaded stock [keeps 0.4 to 0.8 of its peak](../../measurements/checkouts-on-one-core.md#what-stands-in-the-way).
- **Cost.** The 85th abandoned intent of one anchor on one group ends three round trips later. Each other leader still makes one connection to the anchor's.

| Option | Result |
| --- | --- |
| Leave intents for 2 s while others of their anchor end without a resolve | Built and removed. One slow client would have kept the locks of a dead one |
| Coordinators ask for a later resolve after slow attempts | Not built, for the same reason, and new clients have no history |
| Resolve only an intent for which an operation waits | Not built. Feeds, scans and younger prepares wait without a queue |
| Age the records of a hot anchor by the number of later ones | Built and replaced by their time. When the goodput collapses, that number does too |
