# The scheduling policy

The second policy is described first. The first one, [below](#the-first-policy), is in commit 20e7920.

## Problem

Sales open as a step. The first policy waited 520 ms whatever the overload, so that no burst would cause a change, and
buyers paid 1.1 to 5.1 s. It had three slope estimators, a storm mode with eight branches, and 134 constants together
with the sampler. It also made an even overload worse, separated one ascending sequence a second, merged a sale's cuts
in a minute's lull, and found no target while a zone was down.

A trial on the old code had shown the way (measured, four groups). Windows of 20 ms and a trigger on unserved work
brought the decision from 596 to 104 ms. Without a shorter handoff that made a real sale worse, so the two landed together.
A step to 2 C of a real sale read as only 0.7 to 1.2 of the estimated capacity, so an estimate alone cannot be the trigger.

## The trigger

| Option | Result |
| --- | --- |
| A second, faster rule beside the duration rule, as in the trial | Two definitions of the load, and the backlog of a replaced route counted for its successor. Not built |
| **One threshold on accumulated work: excess above the watermark, or backlog** | Chosen. The wait follows from the harm without a table: 30 ms at 2 C, 130 ms at C, 0.5 s at 0.85 C (simulated) |
| Polling every 10 ms on each leader | 100 wake-ups a second on 200 idle leaders. Not built: a frame that brings enough cost requests the tick |

A stall must not count. A stalled disk leaves a backlog under a level load. Stalled clients leave a gap and then a burst,
whose sum is zero against the baseline. So the fast path needs 25 ms of surplus over the baseline. A new leader has no
baseline and receives the burst that clients held for it, so it needs 300 ms in which every 100 ms is overloaded.

Wrong guesses, each found by a test or a run:

| Guess | What happened | Change |
| --- | --- | --- |
| The current load is the suffix that best fits a step from zero | Beside a baseline of a third of the capacity, the whole last second fitted better. A step to 140% read as 53%, and load moved to a group that was about to saturate (measured, limited groups, 2 of 4 runs) | Fit the step from the baseline |
| A step fits a line at most 6 times better than its error | True of continuous time. With six bins, a step inside a bin reached 8.5 and passed the threshold of 9 with noise | Eight bins |
| A replaced route takes its share of the backlog with it | Two routes at 60% each: after one had moved, the other's half of the backlog still triggered a cut | The backlog is the remaining load less all that was served |
| After a cut, the new routes can start from an empty past | Their load looked like a rise of 600% a second. An append point with jitter was cut four times in 0.9 s | A change of most of the load restarts the history: two changes |
| A backlog can be measured against the estimate | With an estimate three times too high, a ramp reached a p99 of 90 ms first (simulated) | A backlog that has grown for 300 ms is measured against the load: 60 ms |

The price is that a burst far above the capacity causes one split. In `bursts.yaml`, four bursts to 1.5 to 4 C cause one
change instead of none, and only the first is disturbed (simulated).

## Cuts

- **The source keeps half of its share at each end of the heat.** That replaces the first policy's search for the part
  that spans the fewest keys, in a number system learned from the sample. Two more cuts, at the heat's common prefix, keep
  cold neighbours out of the routes that admission sheds.
- **Steady load in the same route** is left out by a maximum-subarray search over current load less twice the baseline.
  It needs 16 quantiles in cold windows too.
- **Several sequences.** A test on the whole route cannot see six sequences: each moves only a sixth of the load. The
  search descends by common prefix while both sides keep their load. Its false alarms all came from counting evidence
  wrongly: equal keys as an ordered run, quantiles as if they were samples, and baseline keys as current ones. Each cut an
  evenly loaded route every few seconds (simulated).
- **A cut waits for 256 samples.** At an artificial limit of 200 operations/s, 25 ms of excess is five operations.

## Targets

| Case | First attempt | Now |
| --- | --- | --- |
| Every group saturated | Trust each group's estimate (the first policy): twice the failures of a paused scheduler | While the source is congested, a target with load of the same kind is measured against the source's throughput, unless it serves 1.2 times the source's capacity. Compared with the throughput instead, every other group looked faster during a stall, and a spread ramp was cut again (measured) |
| A low throughput at the start of a step | A cold source serves 6 to 37% of its load for the first 50 ms (measured). Limiting targets by that would leave most of the sale on the source | The low figure selects the number of targets, and the high one limits them |
| 100 of 200 groups at 112%, three hot routes each | The first groups moved two routes each and left the rest no target: 9,768 failed (simulated) | No move that overshoots the goal by more than it gains, and each group's share of the route budget: none failed |
| 300 hot ranges on 30 groups | 20 changes a second: 12.6 s (simulated) | The limit is on commits: five commits, no route added, clean after 0.3 s (simulated) |
| `no_target` on an idle fleet | It was also the default reason when a cut gained too little, and one lagging follower excluded a group | `no_gain` is a reason of its own, and degraded groups are the last resort |

A group that loses only a tenth of its capacity under a load that all groups share looks like the even overload, and
keeps its load. That is not solved.

## Lulls

A route merges after five quiet minutes. A quiet period that one leader must observe in full would never end under
leader churn, and pins in the catalog would count as prepared sales in placement. So a leader counts from the last load
that it has seen, or else from the route's last change, and observes only 30 s itself. After a long sale, a change of
the catalog's leader during the lull therefore shortens the five minutes to 30 s.

## Constants

The aim was a third of 134. The scheduler has 35 instead of 81, and the sampler 37 instead of 53, counted in the same
way, which leaves out small integer factors. Each of the 20 settings has a scenario that fails without it. Most of the
sampler's are prices and size bounds. Removed without a loss in any scenario: the storm mode, three budget priorities, the
doubling back-off of moves, the typical capacity, and one target for each 40 MiB.

## On real processes

Measured on a 32-core AMD EPYC virtual machine, with TLS, one pinned core a node and one shared disk. **Each figure is of one
run.** Series A is commit 78f67f5 on a quiet host. Series B is commit 03174eb, and its host withheld 0.1 to 1.7 cores.
Series C follows commit 7256e36, on a quiet host.

```sh
hollowbrook workload run scenarios/sales/step.yaml --groups 6 --cpus 0-17 --rate-scale 400000 --duration 6s
```

| Scenario, groups, scale | Series | Result |
| --- | --- | --- |
| `sales/step`, 6, 400,000 | A | Split after 30 ms. One 100 ms with a p99 of 91 ms; none failed |
| `scheduler/step`, 6, 600,000 | A | Split after 60 ms. 113 and 66 ms in the first two 100 ms; none failed |
| `sales/ramp`, 6, 400,000 | A | One split; every second clean |
| `sales/capacity`, 6, 1,800,000, 18 s | B | None failed. A cooldown from the set-up delayed the split, whose second was not clean (100 ms) |
| `sales/large-gets`, 6, 600,000 | A | One split at 38%; every second clean |
| `scheduler/large-values`, 6, 300,000 | B | One split; every second clean |
| `sales/uuid-ramp`, 6, 600,000; 550,000 | A; B | None failed. 13 changes and one unclean second; one change and one unclean second |
| `sales/cold-ramp`, 6, 600,000; 550,000 | A; B | None failed, but six or seven seconds were not clean (up to 181 ms in 100 ms). The preload's rate still counted as proven, so the split came only with a backlog |
| `sales/cold-step`, 6, 60,000, `--cold` | B | Split after 70 ms; none failed; three seconds not clean (179 ms) |
| `sales/ramp-during-move`, 6, 500,000 | B | **2.5 of 8.1 million failed.** The move of 220 MB lasted until second 14, and a moving route cannot be cut |
| `sales/saturated`, 3, 700,000 | A | No change. 5.76 million failed, and 5.92 million with the scheduler paused |
| `sales/oversized`, 3, 550,000, other keys from their own process | B | None of the other keys' operations failed, but their p99 was **51 to 62 ms** |
| The same on groups limited to 10,000, on a busy machine | | Other keys clean after the first second |
| `sales/capacity`, 6, 1,800,000, 14 s | C | None failed. Split after 1.3 s; that second was not clean (90 ms in one 100 ms) |
| `sales/large-gets`, 6, 550,000 | C | One split at 26%; every second clean |
| `sales/cold-ramp`, 6, 550,000, 16 s | C | Split 1.1 s into the ramp. None failed; three seconds not clean (89 ms) while 678 MB moved |
| `sales/ramp-during-move`, 6, 500,000 | C | **2.6 of 7.2 million failed.** The move ended at second 12.5. The p99 was 400 ms at 130,000 puts/s already, so the import seems to be the load |
| `sales/saturated`, 3, 550,000, two alternating pairs | C | No change in either run. 2.31 and 0.45 million failed, and 0.23 and 1.75 million when paused: the noise exceeds any difference |
| `sales/oversized`, 3, 550,000, as above | C | None of the other keys' operations failed; their p99 was **55 to 66 ms** |
| Steps to 0.5 C of puts and of a real sale | C | No change |
| Steps to 0.65 C of puts and 0.6 C of a real sale | B | **Each was split**, by the backlog of a source that warms up and by the price of its first lookups |

The oversized event was spread evenly, although the policy keeps the excess of such a sale on its source. A saturated leader
reads only part of what is offered: it reported 215% of the 675% at the decision, which three groups can carry. Admission
then protects the other keys. Gathering the excess on one group afterwards was not built.

## On 200 groups

The first run on a fleet (measured, commit bf22c20 and later) found two faults that the simulator cannot show, because its
operations take no time and its reports cost nothing.

| Fault | Cause | Change |
| --- | --- | --- |
| A background that rose to 7% moved up to 369 cold routes | With a latency of 30 ms, a rising load always has more in flight. That passed as a growing backlog, which was measured against the load | Starvation needs 5% unserved in every 100 ms, a backlog counts from 10%, and minor routes need half of the capacity together |
| With limited groups, the catalog's leader fell seconds behind and lost ten terms; 12% of a storm's writes failed | The same background made all groups send 10 ms windows that listed 250 routes, while rounds ran every 5 ms and late reports were resent | Short windows from 30%, no route under 0.2% listed, and rounds take at most a quarter of the executor |

So the cost of short windows is the reports, not the policy: decoding and counting all windows of a step on 200 groups
takes 0.12 s of one core. The quick trigger also splits an event while a test's clients read it before the start, so
the scheduler must be paused until then.

## The first policy

### Problem

A step to twice a group's capacity must be relieved within about a second, a burst of under half a second must change nothing,
and a ramp must be met before it hurts, without moving cold bytes.

### Choices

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

### Material relief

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

### Against naive policies

Simulated, one change at a time, with switches that commit 20e7920 has (`go test ./internal/testing/simulator -run Naive -naive -v`). "Disturbed" is the time until the last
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

### Round time

A round first revalidated every remembered route whenever the catalog's version changed, and was dominated by cache misses in the
catalog's map. Routes are now revalidated only for groups whose routes changed. In a storm, half of what remained went to
indexing and sorting the routes of groups that the change budget had already excluded.
