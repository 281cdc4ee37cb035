# The dashboard omits the time that scripts wait in a gateway

- **Found by** a model tester who followed the manual, on real processes.
- **Trigger.** More scripts arrive for one key than their gateway commits.
- **Symptom.** They time out, while the dashboard shows a slowest operation of about 150 ms and no refused load. The gateway's `failures_total` counts
  them.
- **Cause.** A gateway reports the time from the submission of each storage operation. The wait in the combiner's queue precedes that, and a script
  that expires there submits nothing.
- **Status.** Open. A possible fix: add the age of a round's oldest script, and of each that expires, to the group's `latencyReport`.
- **Test.** `TestLoadSamplesIncludeTheLatencyOfQueuedScripts`, marked as expected to fail.
