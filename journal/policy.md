# The scheduling policy

## Problem

A step to twice a group's capacity must be relieved within about a second, a burst of under half a second must change nothing,
and a ramp must be met before it hurts, without moving cold bytes.

## Choices

- **Duration, not window count.** A 490 ms burst touches six windows of 100 ms, so a count would need seven. Counting the edge
  windows by their covered fraction acts after 520 ms. Measured: the split commits 0.57 s after the step.
- **A trend is four rising blocks of 200 ms**, not a regression: a step or a burst has a slope too, but leaves two blocks level.
  Wrong twice (simulated): a 500 ms cold window, and then a 200 ms one, smeared a burst's start over several blocks. A trend now
  needs short windows. Measured on real processes, moved load and failovers also looked like trends, so there is none for 1.5 s after them.
- **Spread wide at once.** A ramp is sized for ten more seconds, while handoffs are cheap. Pieces are levelled at the current load, so
  they stay even as it grows. Measured: five targets within 5% of each other at 1,200,000 puts/s, with no second round.
- **Tight cuts without a byte histogram.** The source keeps both ends, and the moving part is the one that spans the fewest keys,
  in a number system learned from the sample. The source also keeps the load that it had before the heat. The first version let that
  baseline rise by 1% a second, so a background that had run for a few seconds moved away with its bytes (simulated).
- **Drift is load that left**, not a change of distribution. The latter would also reject a sale that starts beside steady traffic.
  Moving the steady part away from an append point did nothing for neighbours with 1% of the load (simulated: never clean); one cut
  around the append point's prefix does.
- **Minor routes stay.** "Prefer whole routes" first moved whatever fitted. Measured on 20 groups: most of 202 changes moved routes of
  64 to 500 operations/s, while the hot pieces waited 2 to 3 s for the budget.

## Material relief

On 200 groups one sale caused 945 moves and 61 splits (measured). Apart from the capacity estimate (`capacity.md`), there were four causes.
The figures are simulated: 200 groups, 50,000 routes, a Zipf background of 2 million operations/s, and a ten-second ramp.

| Group capacity, peak | Before | After |
| --- | --- | --- |
| 15,000, 300,000 | 33 changes, 287 routes added, 20 MB moved | 1 change, 118 routes, 1 MB |
| 25,000, 1,000,000 | 53 changes, 279 routes, 4,770 failed, ten seconds not clean | 1 change, 129 routes, none failed, one second not clean |
| 100,000, 1,000,000 | 13 changes, 62 routes, 17 MB | 1 change, 25 routes, 3 MB |

- **Pieces were level at the current load.** In a ramp's first second the differences between the targets' backgrounds are as large
  as the sale, so a few targets got all of it. They are now level at the projected peak, over up to 128 groups instead of 32.
  Wrong at first: the source also kept the start of the ramp as its "earlier load", and ended at 82% beside 62%. Only a steady load counts now.
- **Minor routes moved when they exceeded half of a capacity that had collapsed.** They now move only if they overload the group by
  themselves, and only to a group with two thirds of their load or less. Ten seconds of shedding lifts the second condition.
- **Steady routes moved with a ramp**, and a background that rose everywhere looked like a ramp. A rise now counts if it is three
  times that of most groups, and only the routes that rise change.
- **The most popular background key got its own route.** It now needs neighbours with load, or half of its group's load.

Meeting a ramp 2 s ahead instead of 1 s absorbs a capacity estimate that is too high. It also made a drifting hot spot add 100 routes
instead of 36, because each group that the spot enters sees a ramp. Load that other groups lose is now met 1 s ahead and sized for 2 s: 41 routes.

A hot span of 256 MiB was relieved in 1.1 s when cut six ways, and not at all when cut four ways, because a piece of 64 MiB overflows
the write-back cache (measured). So a cut has one target for each 40 MiB.

160 generated series of bursts found two that the shipped scenario had not (simulated). A sawtooth of 457 ms passed as a trend, so the
last window must not fall. Two bursts on one key were joined by a long window between them, so windows stay short while the load falls too.
Requiring an even load of the key, instead, still failed for 1 seed in 1,000.

## Against naive policies

Simulated, one change at a time: `go test ./internal/testing/simulator -run Naive -naive -v`. "Disturbed" is the time until the last
100 ms that is not clean.

| Naive policy | Scenario | The policy | The naive one |
| --- | --- | --- | --- |
| Cuts at equal key distances | `skewed-step` | 1.2 s disturbed, none failed, 1 change, 6 routes added | 4.3 s, 50,470 failed, 5 changes, 24 routes |
| Halving once a round | `skewed-step` | the same | 4.2 s, 9,965 failed, 6 changes, 11 routes |
| No hysteresis | `hover` | 1 change, 12 MB moved | 547 changes, 3,628 MB |
| No hysteresis | `bursts` | no change | 26 changes, 91 MB, and 5% less time disturbed |
| No caps | `storm` | 20 changes a second, 12.8 s disturbed | 200 in one second, 2.2 s disturbed |
| The sketch's raw count | streams with no key above 19.5% | no false hot key in 10,000 trials | 206 in 1,000 |
| Unfenced evidence | a deposed leader's windows arrive 5 s late | no change | an idle route is cut into 7 pieces |

The last two rows are tests of `internal/control/scheduler`. Two results went against expectation:

- Unfenced evidence cost nothing in five simulated scenarios, because the model delivers every window on time. It needs a late one.
- The caps cost ten seconds of relief in the storm. The model does not charge the catalog or the clients for 200 simultaneous
  handoffs, so it shows only the caps' price. They stay as a bound on the damage of a wrong capacity estimate, which real runs
  did produce (`capacity.md`).

Not solved: when the host starves every process, groups shed in turn, each gets a low capacity for a while, and load moves among them
to no effect (measured: 9 changes in one ramp instead of 1). A new scheduler in mid-ramp has no baseline, so it spreads a route's
steady load as if it rose, and needs up to five more changes (simulated; every second stayed clean).

## Round time

A round first revalidated every remembered route whenever the catalog's version changed, and was dominated by cache misses in the
catalog's map. Routes are now revalidated only for groups whose routes changed. In a storm, half of what remained went to
indexing and sorting the routes of groups that the change budget had already excluded. `docs/scheduler.md` has the figures.
