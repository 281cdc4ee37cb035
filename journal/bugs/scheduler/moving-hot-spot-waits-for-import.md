# A large moving hot spot waits for an import (open)

- **Found by** a model tester of the scheduler's fixes, with `simulate`.
- **Trigger.** A hot spot with five times a group's capacity moves by its own width in 2.5 s, on 40 idle groups.
- **Symptom.** For some seeds, nearly all of its writes fail for 1 to 6 s, with the skip `handoff_in_progress` (simulated).
- **Cause.** Its cuts spend the route budget. The last piece of the next cut then reaches the route's end, with the keys that the hot spot enters next.
  That piece [exceeds its plan](first-cut-too-small.md), and moves on every 400 ms. After the third such move it stays, probably at the limit of three origins, until its import ends.
- **Test.** `TestLargeMovingHotSpotFailsNoOperation`, which is expected to fail.

| Build | Seeds of four with failures | Not clean, of 28 s |
| --- | --- | --- |
| Before pieces were cut again early | 0 | 15 to 28 s |
| With that, and [the overdraft](overdraft-doubles-routes.md) | 1 | 2 to 9 s |
| Now | 2 | 3 to 18 s |

Tried without success: always keeping the cold keys of a lone overloaded group while routes remain (2 seeds), and reclaiming routes five times a second with that (1 seed, but 3 million failures).
Not tried: no early second cut while the budget is empty.
