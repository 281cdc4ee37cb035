# The recipe for general admission fails buyers while its group is idle

- **Found by** a model tester who followed the manual, on real processes.
- **Trigger.** A thousand or more concurrent buyers run the script `reserve` of the recipe for [general
  admission](../../../docs/use/recipes.md#general-admission).
- **Symptom.** It sells at 15 to 40% of its rate without `TIME`, and buyers time out. No ticket is oversold. Pass the time as an argument.
- **Cause.** `TIME` keeps the script in its gateway, where each round loads, runs, locks, runs again and commits. `predictsLocks` never holds, because
  each order has its own keys.
- **Status.** Open. A possible fix: let the caller pass the time as the third argument, which the test already supplies, or run scripts with `TIME` at
  the leader.
- **Test.** `TestAdmissionRecipeSellsAsFastAsWithoutTime`, marked as expected to fail.
