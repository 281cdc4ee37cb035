# Random transactions are spread late (open)

- **Found by** a review of changed tests, and again by a model tester of the scheduler's fixes, with other seeds.
- **Trigger.** Transactions on four random keys step to 2.4 times their group's capacity.
- **Symptom.** The split comes 0.5 s after the step. With seeds 2 to 6, 1,255 to 22,430 of 170,000 transactions fail (simulated).
- **Cause.** Not established. The first split is as late for seed 1, where later cuts happen to prevent the failures. So [a fix](first-cut-too-small.md) seemed to close this bug.
- **Test.** `TestRandomTransactionsAreSpreadInTimeForEverySeed`, which is expected to fail.
