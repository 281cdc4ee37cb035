# Relief on hundreds of uneven machines

## Problem

On 200 real groups, a step to a million writes a second failed operations for 4 s or more, and hundreds of background routes moved. The figures below are from the decision log of
one run of commit 0ef2edf9 (measured, one run of each phase). Its median machine lost 16% of its busy time to steal, and a tenth lost over 51%.

| Wrong decision | Evidence | Cause | Change |
| --- | --- | --- | --- |
| The first cut of the puts took 4 targets, and the sale ended on 45 | The source saw 217,000/s, and served all of it | It read too slowly to see the rest, and without a backlog there was no margin | A step that saturates a group counts ten times (`rising_edge.go`) |
| That of the whole sale took about 10 | It saw 261,000/s, and served 16% | Probably the same, and groups that were slow for their 7,000/s shared its margin | Only groups with a quarter of its load share it |
| The source kept pieces, and had to move them 0.6 s later | It served 15 to 45% | It was levelled like a target, but redirects and exports | It keeps no share, nor the load beyond the outermost samples |
| Stolen machines were targets, also of the stock | Estimates do not depend on the machine | | Leaders report their cores' speed (`core_speed.go`) |
| 343 background routes left the sale's groups | Routes with 350/s were logged with up to 32,000/s | Their lookups were scaled by offered over served load, which credited them with the sale | Lookups count for the served share only |
| 95 routes moved under the background alone, from 8 groups | All at estimates of 5,800 to 10,100, mostly while the group served its load | A few slow seconds left a ceiling at the usual load for 30 s, and each burst that caught up was a rise | A served load is at most 70% of a ceiling. A slowed group's routes wait like steady ones |
| Importing pieces were cut again, and 41 handoffs were cancelled | Their groups served 3 to 28%, and so did the next targets | All waited for the first source | A piece on a lightly loaded group waits for 3 s, and while most other targets are starved too |
| The stock moved every 5 s | 34,000, 41,000 and 21,000/s were served in turn | Noise passed for a slow owner, and the background's lookups for other load | It stays on fast cores, and minor routes are no reason to leave |

## The speed

| Option | Result |
| --- | --- |
| CPU time per operation | Rounds dominate it ([capacity](capacity.md)). Not built |
| Lower the capacity by the speed | The background is at 10 to 40% of the estimates, so a third of the speed would move routes off groups that serve them. Not built |
| **A sort of 512 numbers, times the share of the busy time that is not stolen; only for ranking and quotas** | Chosen. It takes 0.25 ms a second on 32 cores (measured) |

Steal lasts: the shares of two intervals of 10 s correlated by 0.87, and by 0.69 a minute apart. The fifth of the leaders with the most steal refused 209 operations a second in
the next 10 s, and the other fifths 3 to 37 (measured). Followers' speeds are not reported, because a quorum needs only the faster one.

## The first cut

Simulated by `newUnevenFleet`: a step to 30 times the median group's capacity, which is a third of its estimate. The source reads a sixth of it. Each cell has three seeds.

| Each adds to the row above | Changes | Added routes | Failed |
| --- | --- | --- | --- |
| Before | 38; 42; 49 | 193; 217; 251 | 0; 4,655; 26,172 |
| Speeds | 23; 25; 25 | 125; 131; 137 | 0 |
| A wide cut, if the load exceeds the estimate | 6; 2; 25 | 87; 74; 142 | 0 |
| Also from the watermark on, and no share for the source | 8; 5; 11 | 93; 87; 108 | 0; 0; 6,917 |
| Four times the samples in a flood | 3; 3; 5 | 78; 79; 86 | 0; 0; 17,089 |
| As committed | 3; 2; 4 | 83; 81; 86 | 0; 0; 18,162 |

The third seed's failures are background operations on a slow source. The model lets 70 exports take all its time, whereas real followers serve most of them.
In two seeds the largest pieces slightly overload their groups, so the p99 stays above 50 ms for the 3 s of the run.

- With the usual samples, the largest of 70 pieces had 1.7 to 2.6 times the mean load. Waiting for 1,800 samples gave 1.4 to 1.8, but took 20 to 80 ms, in which the source's backlog
  grows. More quantiles alone gave 1.6 to 2.5. Denser samples give 1.4 to 1.8 without a delay. Clusters under 64 groups do not take them: they gain nothing there, and changed three seeded tests.
- **Wrong guesses,** which the real log refuted: that a flooded source always has a backlog, and that it is the only overloaded group.
- Frames carry their send time, so a growing delay could show the unseen load. Within 30 ms, steal would hide that. Not built.

With the speeds and the first form of the wide cut, a step to 370,000 puts/s on 36 groups took one round of cuts, and none failed (measured, one run, little steal, no comparison).
Later runs on those groups, one each and with other changes of the handoffs and the clients (measured):

| Phases: 40,000 checkouts/s; whole sale; cold mix | First form | With the changes for the background, the imports and the stock |
| --- | --- | --- |
| Background routes that moved for load | 5; 84; 6 | 1; 5; 0 |
| Moves of the stock after its cut, in the first phase | 2 | 0 |
| Changes of the event's routes in the mix | 8 | 2 |

The whole sale still failed half of its holds for 2 s. Its first cut had 17 targets, probably because the guess took only half of a depleted budget; it may now take 48 routes.
Eight of those targets went to the seat maps, whose load fell to a third within 2 s as the gateways merged the reads. Nothing on the rising edge shows that.
Its second window also came 40 to 190 ms after the first instead of 10, from a leader whose only core was full.

On 100 groups (measured, one run), a step to 500,000 puts/s took 45 targets after 0.07 s and was clean, and one background route moved in four phases. Two decisions were wrong:

- The stock left a leader that was one second old, which cost two more seconds of failures. A new leader's throughput now counts only after 5 s.
- The whole sale got 18 targets. After the previous phase, the check had read all buyers in key order, and that burst of a second had spent 118 of the budget's 148 routes. **This remains.**
  Merging unused pieces earlier would return them, but the pieces of a wide cut can be quiet during their sale too. Not built.

## Costs

- A step just above one group's capacity takes 25 to 80 routes of 200 groups instead of about 10. Such guesses leave a third of the route budget.
- A piece that really overloads a group below half of its best estimate waits up to 3 s for its second cut, instead of 1 s.
- A rise that is spread over many large routes of a group whose estimate has halved waits 16 times as long.

## Not changed

Each gateway's heartbeat asks the catalog for a quorum round. That is 64 calls a second, which share their rounds, and its lease needs them. Listing the gateways took 1% of the leader's profile.
During the sale, all three catalog nodes instead spent most of a core on pages of routes, and sent 50 MB/s each. Clients that had left their gateways probably read the whole table.
