# check-approximates-unknown-writes

- **Found by** the model that fixed [repeated effects of unknown writes](check-misses-repeated-unknown-write.md). A comparison with Porcupine found the two cases with a TTL.
- **Symptom.** `workload run --check` accepted:
  - an unknown hold or compare-and-swap that applied although its condition was false, and an unknown take that passed its bound;
  - a record that vanished before its TTL, if its write was unknown, or if the next hold was checked in the same flush;
  - a counter that was absent, and then had a value that only the increments from its former value could reach.
- **Cause.** The monitor kept only the value and the call time of an unknown write. A write that found the key absent made its whole gap absent.
- **Fix.** It keeps conditions, bounds and the earliest expiry. A gap stays present until the expiry unless a removal is consumed.
  An absence that fits only one gap consumes the increments from 0.
- **Result.** Of 42,643 corrupted histories of 12 operations that Porcupine refuses, the monitor accepted 342, and now accepts 73. It refuses none of 600,000 generated legal histories.
- **Tests.** `TestMonitorEvaluatesTheConditionsAndBoundsOfUnknownWrites`, `TestMonitorReportsAnAbsenceBeforeTheExpiry`, `TestMonitorCombinesTheExplanationsOfUnknownWrites`.
- **Cost.** 16 more bytes for each unknown put, and a map entry for each revision that one requires.

## Still open

- Where explanations share no write, such as a take, or a delete and an increment, neither is consumed. `TestMonitorConsumesOneOfTwoDisjointExplanations` expects that failure.
- A version whose value nobody has read consumes any one write. That may be a take of an absent key, or a put that is read later while another remains.
- Bounds are checked only for the last value of a sequence, and an increment makes a record's expiry unknown.
- Beyond 524,288 unknown puts of one key, any value is accepted.

An exact check keeps every combination of consumed writes that no other dominates. Their number grows with each ambiguous result of a hot key, and the monitor must keep up
with the generator. At any limit it must either merge combinations, as it does now, or fail a correct run.
