# An overloaded stock failed more checkouts than on release 0.3.0

- **Found by** the [comparison of the builds](../../measurements/speed-changes-on-one-machine.md#against-release-030): 30% of 260,000 checkouts/s failed, against 19%.
- **Cause.** The leader's core is the limit, and it decoded the steps of each attempt five times before it admitted or shed that: to validate them, and for the cluster version, the user's rate, the cost and the goodput.
  Commit cf0bfb97 had added the second pass, which took 4% of the core. The whole dispatch took 26 to 31%, against 20 to 26% on the release. That commit was found in a profile, not by bisection,
  so it may not be the only cause. The load generator is none: each server failed about as much with the other build's.
- **Fix.** One pass after the validation caches a `wire.StepSummary` for the four other uses.
- **Tests.** `TestAdmissionDoesNotDecodeTheStepsOfAChainAgain` and `TestGoodputOfACommitWithACachedSummaryDecodesNoSteps` erase the steps once they are summarized, and fail without the fix.
  `TestCachedStepSummaryEqualsTheDecodedOneAndEndsWithTheNextDecode` and an invariant at each use check the summary itself. Only the benchmark shows the speed.
- **Cost.** A decoded operation has 16 more bytes.

Measured on a separate machine of 32 cores, with TLS and without a check: the load of `scenarios/transactions/checkout.yaml` at 260,000/s for 7 s, in two series of three alternating runs.
The fixed build of the second series also had a longer delay of forgets, which this load does not use.

| Build | Failed, % | Commits a second from the fourth to the sixth, in thousands |
| --- | --- | --- |
| 0f65ad04 | 37; 18; 22; 30; 18; 18 | 122; 181; 179; 143; 192; 187 |
| 46ea2e44 | 35; 32; 25; 37; 32; 31 | 153; 151; 165; 142; 156; 164 |
| With the fix | 23; 29; 23; 20; 26; 16 | 178; 166; 184; 189; 163; 191 |

The fix gains in all six pairs. Its median of 23% is within the release's range, and above the release's median of 20%.
The leader still sheds two attempts for every five that it admits.
