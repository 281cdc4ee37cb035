# A memory test counted the heap of earlier tests

- **Found by** a run of CI.
- **Symptom.** `TestLargeValuesStayWithinTheBudget` once measured 64.9 MiB, against its limit of 64 MiB.
- **Cause.** It measures the whole process. After the earlier tests of its package, 31 to 36 MiB were live before it began, and 56 to 59 MiB
  at its check. Alone it measured 16 to 21 MiB. The rest belongs to stopped servers, which the timer of their fan-in hub retains.
  A real gateway exits after its shutdown.
- **Rejected.** Subtracting the initial heap. That memory can be freed during the test, and would then hide as much growth.
- **Fix.** The test runs in its own process, with the same workload and limit.
- **Cost.** None in the product.
