# `group drain` was accepted during a short pause of the load

- **Found by** a model that tested the control plane.
- **Symptom.** Three groups were at 69%. During a pause of the clients, a drain was accepted that left the other two at over 100%.
- **Cause.** The check used only the scheduler's present estimate, which follows the load within a second.
- **Fix.** While the total load of the last 5 s would not have fitted, the catalog answers `unavailable`, and the command retries.
  It thus succeeds once the load has stayed low, and is refused if the load returns.
- **Test.** `TestDrainWaitsUntilALowLoadHasLasted`.
- **Cost.** A drain directly after a high load waits up to 5 s. A longer pause still passes, and a new leader of the catalog knows only its own term.
