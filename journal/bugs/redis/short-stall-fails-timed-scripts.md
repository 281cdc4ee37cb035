# After a stall of half a second, scripts that use the time failed on a hot key

- **Found by** a model tester of scripts, on real processes, in a check of [another fix](stalled-group-fails-other-checkouts.md).
- **Trigger.** Scripts call `TIME` first and write one hot key, as a rate limiter does. The group of one of their keys answers nothing for 500 ms.
- **Symptom.** With 1,000 connections and four such stalls, 1,263 to 3,526 of about 19,000 scripts timed out. Release 0.3.0 failed none of 28,000 to 31,000.
  With 6,000 connections, so did scripts without `TIME` that increment a buyer's key first: 15,538 and 17,337 of about 110,000.
- **Cause.** Each request on a silent group [got a queue of its own](pipelined-counters-fail-across-gateways.md). After the stall, hundreds of queues took turns at the hot key's lock, each for one script.
- **Fix.** Those requests have a second table of key owners, so they combine with each other and with no other request. A script whose silence has ended may move to a lane.
- **What failed.** Sharing only the silent keys helped if the hot key's group stalled, but not if the buyers' did: 3,438 failures.
- **Result.** No failure in five runs with 1,000 connections and three with 6,000, with a stall of either group, with and without `TIME` (measured, shared machine).
- **Cost.** While one group was down and another stalled, the scripts on the second [failed with those on the first](down-group-fails-paused-checkouts.md) if they shared a key.
- **Test.** `TestJobsOnASilentGroupShareCommitsOnlyWithEachOther`.
