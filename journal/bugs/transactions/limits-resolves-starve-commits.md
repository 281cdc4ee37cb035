# Above a stock's capacity, resolves took its whole group

- **Found by** a model tester of the system's limits.
- **Symptom.** On 200 groups the stock's leader applied up to 178,000 resolves a second, and no commit.
- **Cause.** A commit that waits for 500 ms causes a resolve for each of its intents. Resolves were never shed, and counted against the limit of the commits, so more commits waited.
- **Fix.** `admission.Controller.AdmitRecovery` reserves a sixteenth of the admitted cost for resolves, and sheds the rest before all other work.
  The [start limiter](limits-many-clients-bypass-gates.md) keeps commits from waiting that long, so live coordinators cause few resolves at all.
- **Options.** Admitting them like first rounds was the tester's patch. A lasting overload of commits, which go first, could then starve them, and abandoned locks would stay.
  The rule for starved senders would also give 200 resolvers most of the capacity. Longer resolve times for all attempts would delay the end of a dead client's locks.
- **Tests.** `TestResolvesHaveABoundedShareOfAnOverloadedGroup`, which fails without the fix, and `TestAbandonedLocksEndWhileTheirAnchorIsOverloaded`.
- **Cost.** While an anchor's group is overloaded, thousands of abandoned locks end at a sixteenth of its rate instead of at once.
