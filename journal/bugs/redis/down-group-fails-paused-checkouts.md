# While one group was down, a short pause of another failed its checkouts

- **Found by** a model tester of scripts, with go-redis on real processes, in a check of [the fix that caused it](short-stall-fails-timed-scripts.md).
- **Trigger.** Scripts take from one stock and increment a buyer's key. The group of some buyers is down, and that of the others answers nothing for 400 ms.
- **Symptom.** With 400 connections and four such pauses, 1 to 185 of about 10,000 scripts without a key on the first group failed, most with its error. Before that fix, none did.
- **Cause.** All requests on silent groups shared one table of key owners, so they shared the stock's rounds.
- **Fix.** The requests on a group that has been silent for a whole timeout have a third table.
- **Result.** No failure in three runs, beside three without the fix that failed 50, 117 and 185 (measured, shared machine).
- **Cost.** A second check of the engines for each isolated request. In the first timeout of an outage, the scripts on a briefly silent group can still fail with those on the group that is down.
- **Test.** `TestJobOnABrieflySilentGroupWaitsForNoJobOnAGroupThatIsDown`. `TestJobOnABrieflySilentGroupSucceedsAtTheStartOfAnotherOutage` shows the first timeout, and is expected to fail as `stalled-script-fails-earlier-ones`. Two runs on real processes, with a pause 600 ms into the outage, did not show it.
