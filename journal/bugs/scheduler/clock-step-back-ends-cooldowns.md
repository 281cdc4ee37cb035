# After a step back of the clock, routes had no cooldown and merged early

- **Found by** a model tester of the operator's tools, from reading.
- **Symptom.** The catalog's time stands still after a step back, so each change seems to be in the future. A time over 5 s ahead counted as long ago: a relief had no cooldown, and a new
  leader merged a sale's cuts after 30 s without load instead of five minutes. A smaller step prolonged the cooldown and the wait of an importing piece by as much.
- **Cause.** Ages came from the wall time alone.
- **Fix.** A time in the future counts as now, and a route's age is at least the monotonic time for which the term has known it.
- **Tests.** `TestCooldownLastsAsLongAfterAStepBackOfTheClock`, `TestCutsOutlastALullAfterAStepBackOfTheClock`.
- **Cost.** Until the clock has caught up, each new leader waits five minutes before it merges the routes that changed around or after the step.
