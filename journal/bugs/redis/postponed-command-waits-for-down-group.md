# A command on a briefly silent group expired behind an unrelated one

- **Found by** a model tester of the combiner's queues, on real processes, in a check of [the fix that caused it](short-stall-fails-pipelined-scripts.md).
- **Trigger.** A pipeline without scripts has a command on a group that is down, an `APPEND` on a healthy key, and a `RENAME` of that key to a group that answers nothing for 450 ms.
- **Symptom.** The `RENAME` timed out, 5 times of 5. Before that fix, or with the first group up, it never did.
- **Cause.** The combiner postponed it. The gateway submits postponed jobs again only after all other requests of their batch, and of earlier ones, and the first command used up the deadline.
- **Fix.** A silent group postpones jobs only in a batch with a script, which has one request and waits for no other batch.
- **Result.** 5 of 5 succeed.
- **Cost.** Without a script, such commands have a queue of their own again.
- **Test.** `TestJobOnASilentGroupIsNotPostponedBesideOtherRequests`.
