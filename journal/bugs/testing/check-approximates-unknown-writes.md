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

## Second attempt

| Accepted | Change |
| --- | --- |
| Explanations that share no write, such as a take, or a delete and an increment, consumed none | Such a result is recorded as a choice. At the end, a search selects an explanation of each within the writes that remained. Its work limit gives `incomplete` |
| A take created a record that nobody read | After an absence, a version consumes a write that can apply to an absent key |
| An absence preceded the call of the only removal | The gap is absent from that call on |
| Beyond 524,288 unknown puts of a key, any value passed | A value that no remembered put has is `incomplete`. Refusing every such key would fail correct runs, because each Redis write counts as unknown |

- **Result.** Of about 40,600 corrupted histories of 12 operations that Porcupine refuses, with 40% unknown writes, the monitor accepted 178, and now accepts 27. The search alone refused none of those;
  it needs longer histories. No legal one of 300,000 was refused.
- **Tests.** `TestMonitorConsumesOneOfTwoDisjointExplanations`, `TestMonitorReportsATakeOfAnAbsentKeyAndARemovalBeforeItsCall`, `TestMonitorPassesNoValueThatNeedsAForgottenWrite`.
- **Cost.** 8 more bytes for each recent unknown write, and about 250 for each choice until the end of the run.

## Third attempt

| Accepted | Change |
| --- | --- |
| A put with a TTL explained an absence, and also a version that nobody had read | Each use also consumes from a pool of all unknown writes |
| Such a put explained an absence before its own expiry | It is a removal from its earliest expiry on |
| An increment made a record's expiry unknown | A version that only increments can have made keeps both bounds of its predecessor's expiry |

- **Result.** Of about 3,700 corrupted histories of 12 operations that Porcupine refuses within 3 ms, with 40% unknown writes and exact expiry times, the monitor accepted 41, and now accepts 1.
  The first change alone removed none of those. No legal one of 30,000 was refused.
- **Tests.** `TestMonitorConsumesAnExpiringPutOnce`, `TestMonitorReportsAnAbsenceBeforeTheExpiryOfAnUnknownPutOrAnIncrementedRecord`.
- **Cost.** 8 more bytes for each recent unknown write.

## Still open

The monitor counts unknown writes in pools, and so loses which one a result has used.

- A version that nobody has read may be due to a take beyond its bound or after the expiry, or to a put that is read later while another remains.
  `TestMonitorChecksTheBoundOfATakeWhoseResultNobodyHasRead` expects that failure.
- Bounds are checked only for the last value of a sequence.
- Beyond 524,288 unknown puts of one key, a remembered put is not consumed.

A pass that is never a guess needs a concrete write for each result. A greedy assignment would make correct runs `incomplete`, and so would that verdict for each unread version,
because a delete of a Go client after a Redis write has one. A complete search over the writes' identities, conditions and expiry times was not built.
