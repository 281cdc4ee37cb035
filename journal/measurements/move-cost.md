# Moves that made an overload worse

## Problem

On 200 groups at 8 million operations/s of even load, 6.1% failed and the scheduler made 3,802 moves (measured, one run;
[fan-in.md](../design/fan-in.md)). The decision log shows a loop. The slowest machines were at 85% of their processors, and their groups shed
5 to 40%. Each then moved 32 routes at once, of 140 cost units a second each. A move of 6 kB of data imported 960 kB on average, because
a handoff carries the sessions' results whatever its span. The source's throughput fell, that became its capacity, and the lower
capacity caused more moves: one group went from 24,592 to 646 in eight seconds, and gave away 240 routes.

The simulator charged a move only for its bytes, so it showed nothing. It now has a fixed cost for each handoff, and slow groups.

## Options

Simulated: six groups of 120 routes at 40% load, two of them 20 to 34% as fast as they assume, for 25 s. Failed operations, and moves:

| Fixed cost of a handoff | Paused | No ceiling during a handoff | That, and **batches that must gain their cost** |
| --- | --- | --- | --- |
| 10 ms | 1,487,000 | 18,000; 160 | 64,000; 152 |
| 100 ms | 1,487,000 | 412,000; 139 | 928,000; 116 |
| 400 ms | 1,105,000 | 1,788,000; 64 | 1,265,000; 8 |

With neither change, twelve groups of 250 routes and 200 ms a handoff failed 7.7 million operations in 664 moves, against 1.0 million
when paused. With both, eight such groups failed 1.07 million in 32 moves.

- **No ceiling during a handoff** opens the loop. Before, only a target's import counted, and only in the last of the four periods.
- **Batches** bound the loss to one batch, and slow the relief where moves are cheap. They stay, because the scheduler cannot know
  the cost in advance, and on the fleet 32 handoffs at once cost far more than the model's sum.
- **The floor** that commit 78f67f5 removed is back: a flood does not lower the capacity below the load served just before it. It was the
  first guess, but would not have helped here, because the load had not risen.

On the fleet, the same phase then failed 2,499 of 262 million operations, with 124 changes (measured, one run). That build also had
cheaper handoffs and gateways, on other machines, so the gain is not this change's alone.

| Tried | Result (simulated) |
| --- | --- |
| A batch waits for the end of its handoffs | 40 warm routes of 160 MiB were still unclean after 11 s instead of 4. It now waits 600 ms, and for the measured cost |
| Batches of a constant eight | 381,000 failed at 10 ms a handoff, against 29,000 without batches (250 routes a group). Cheap batches now double |
