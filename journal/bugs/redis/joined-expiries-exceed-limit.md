# Pipelined transactions failed for a limit that only their sum exceeded

A model tester of clients found it: of 300 `EXEC`s that each renewed a value of 100 kB and incremented one counter, 190 to 300 got "changes the expiry of over 8 MiB".
A model tester of feeds found that [the events of merged writes](../feeds/merged-writes-have-no-events.md) had widened it: 60 of 60 `EXEC`s failed that renewed the same value of 300 kB in a feed.

**Cause.** A gateway joins transactions by their arguments, which say nothing about the stored values. The group refused the joined one, and the gateway copied that error to each part.

**Fix.** After that refusal each part runs alone, as after results that are too large. Never joining a change of an expiry would have cost a round trip for each small one too.

**Cost.** Such a pipeline takes a round trip for each part, after one refused attempt.

**Test.** `TestLimitOfRewrittenValuesAppliesToEachJoinedTransaction`.
