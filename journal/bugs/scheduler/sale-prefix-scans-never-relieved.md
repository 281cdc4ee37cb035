# A sale of disjoint prefix scans was never relieved

- **Found by** a model that tested sales.
- **Symptom.** Scans of 20 disjoint sections held one group at 220% beside five idle ones. The log repeated `scans_span_cut`.
- **Cause.** The number of pieces was the number of sampled keys over twice the scans' limit. A scan's sample is its start key, so
  20 sections of 50 seats counted as 20 keys. The end key was ignored too.
- **Fix.** The leader samples the last key that served scans return, and reports the share of the route's load that a scan passes after
  its start. That is the chance that a cut at a sampled key divides a scan. The old estimate remains for windows without a served scan,
  and for leaders of an earlier build.
- **Rejected.** The request's end key: a scan without one ends at its limit, and held-back scans are reported without it.
- **Tests.** `TestDisjointScansAreSpread`; `TestServedScansThatOverlapCauseNoCut` keeps the refusal.
- **Cost.** A sampled scan's page is decoded once more on the leader. Reports have one more optional field.
