# The recipe for general admission fails buyers while its group is idle

- **Found by** a model tester who followed the manual, on real processes.
- **Trigger.** A thousand or more concurrent buyers run the script `reserve` of the recipe for [general
  admission](../../../docs/use/recipes.md#general-admission).
- **Symptom.** It sells at 15 to 40% of its rate without `TIME`, and buyers time out. No ticket is oversold.
- **Cause.** `TIME` keeps the script in its gateway, where each round loads, runs, locks, runs again and commits. `predictsLocks` never holds, because
  each order has its own keys.
- **Fix.** `reserve` and `expire` take the time as an argument, so both run at the stock's leader. An old reading only shortens a reservation, or delays its
  return, by its age. The page says what `TIME` costs.
- **Options.**

  | Option | Outcome |
  | --- | --- |
  | Run scripts with `TIME` at the leader | Not built. A script [takes effect at its time](../../design/script-time.md), so the leader would have to hold each read of its keys from the evaluation until the commit, also across an election |
  | Lock the listed keys of a round in advance | On paper. It saves one of three round trips, but rounds stay serial at 42 orders each |
  | A key whose TTL is the deadline | It needs no clock, but a fourth key for each order |

- **What remains.** A script that uses the time and writes a hot key still has the capacity of one queue in a gateway.
- **Test.** `TestAdmissionRecipeFailsNoBuyer`.
