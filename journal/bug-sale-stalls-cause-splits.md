# Short stalls of evenly loaded groups caused repeated splits

- **Found by** a model that tested sales.
- **Symptom.** Three groups at a steady 40%, paused four times for 80 ms every two seconds, had two to nine `overload` changes in 40 s.
- **Cause.** A rise was a surplus of the newer half of 2.4 s over the older half. A stall across that boundary, or noise, gave one. The
  burst after the next stall then supplied the higher current load and the backlog.
- **Fix.** The current load must also have a surplus of its own, after subtracting the work that the 600 ms before it have lacked. A stall's
  burst has none. A load with a trend is exempt, because a slow ramp has little surplus in 300 ms.
- **Rejected.** Trying every boundary between the halves: short baselines are noisy, and would delay real steps. A margin for Poisson noise:
  it leaves the stall across the boundary.
- **Test.** `TestRepeatedStallsAreNoRise`.
- **Cost.** A rise of under 8% of the capacity without a trend no longer makes a backlog trigger at once.
