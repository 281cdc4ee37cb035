# Bug: check-misses-repeated-unknown-write

- **Found by:** the model that wrote the monitor, as [a limit](../../design/history-checking.md#limits).
- **Symptom:** `--check` accepted two effects of one write with an unknown outcome: an increment of a counter that also had an unknown put,
  or a delete that fitted two gaps between versions. A comparison with Porcupine found a third case: one put explained any number of
  versions that only deletes had seen.
- **Cause:** Where several unknown writes could explain a result, the monitor consumed none of them.
- **Fix:** It lists the sequences of unknown writes that give a value: from the previous value, from an absent key, and from each put.
  It consumes what all of them need. A version without a known value consumes one put or increment of any value. A read that fits two gaps
  is checked once later results have decided between them.
- **Test:** `TestMonitorReportsAnUnknownWriteThatAppliedTwice`. Of 10,719 generated histories that lack an unknown write and that Porcupine
  refuses, the monitor accepts 155. All but one of those are from mixes with deletes and conditional or bounded writes. It refused no legal one.
- **Open** (`check-approximates-unknown-writes`): see [its journal](check-approximates-unknown-writes.md).
