# A subscriber that joined a mirror during a mass expiry took the gateway beyond its memory

- **Found by** a model tester of the fixes of the memory budget, on real processes without a fault.
- **Symptom.** 350,000 keys of a mirror expired at once, and a second subscriber joined 20 ms later. In two runs, a gateway of 256 MiB reached 292 and 312 MiB,
  the first subscriber got no message for over 5 s, and the second timed out. Without the join, the peak was 239 MiB.
- **Cause.** The cut for the new subscriber removed all due expiries in one task and one update, whose map and sorted copy were never reserved.
- **Fix.** The cut first reports them in updates of 32,768, each as soon as the consumer has taken the previous one. That precedes its deferral of events, which has a time limit.
  The same run then peaked at 231 MiB, and both subscribers were current after 0.8 s. Each figure is one run on three cores of a busy machine.
- **Cost.** None was measured. A join still times out if the expiries take longer than `--timeout`.
- **Test.** `TestCutFollowsItsExpiriesInBoundedUpdates`.
