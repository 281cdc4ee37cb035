# Bursts cut a sale again that was already spread over all groups

- **Found by** `TestRandomBurstsCauseFewChangesAndNoReversal` with 1,000 seeds: 420 and 473 had five and six changes instead of at most four.
- **Symptom.** A burst above the whole cluster's capacity moved load from group 3 to 2, from 2 to 3, and from 1 to both, within 30 ms.
- **Causes**, from a trace of the forecasts. A target's level lagged behind its burst: it read 26% while its latest windows had 125%. A target
  that the same burst was filling still offered its last few percent. And a burst that had ended still had excess.
- **Fix.** A target counts with its latest 25 ms if they are higher. One that shares the source's rise and is above 50% is no target until the
  overload has lasted 600 ms. Excess triggers only while the latest load is above the watermark.
- **Failed attempts.** The first change alone fixed both seeds, and broke seeds 101 and 927. Counting the lag twice failed six of 1,500.
  The final version passes all 1,500.
- **Test.** That test now always runs those seeds.
- **Not restored.** Until 78f67f5 the test allowed no change at all, because the policy waited 520 ms for any overload. The first 30 ms of a
  burst are those of a sale, so no policy can both ignore the one and relieve the other at once. A burst may therefore cause a split,
  and [some cause more](bursts-cause-repeated-changes.md).
- **Cost.** An uneven sale that takes every group above 50% at once is levelled 600 ms later.
