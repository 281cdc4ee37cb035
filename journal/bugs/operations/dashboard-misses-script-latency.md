# The dashboard omits the time that scripts wait in a gateway

- **Found by** a model tester who followed the manual, on real processes.
- **Trigger.** More scripts arrive for one key than their gateway commits.
- **Symptom.** They time out, while the dashboard shows a slowest operation of about 150 ms and no refused load. The gateway's `failures_total` counts
  them.
- **Cause.** A gateway reports the time from the submission of each storage operation. The wait in the combiner's queue precedes that, and a script
  that expires there submits nothing.
- **Fix.** A queue reports the time since the submission of each job that ends after 50 ms or more, in any way, to the engine's report for the group of its
  first key. Within a round it skips those that are not 50 ms slower than the last, so a round costs the engine about one task.
- **What remains.** The series of refused load has only what groups refuse, because no request has a field for a gateway's refusals. A wait behind
  earlier commands of the same connection is not reported either.
- **Test.** `TestLoadSamplesIncludeTheLatencyOfQueuedScripts`.
