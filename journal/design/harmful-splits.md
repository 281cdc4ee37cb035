# A split must not make a sale worse

## The problem

One group served 100,000 checkouts a second (a stock, a seat and a buyer's limit in one transaction). At 85% the scheduler gave the stock
its own group, and 2,000 to 11,000 succeeded; with a second shared counter, 12 to 137 (measured, release 0.2.0). The scheduler knew
only the outermost keys of a transaction, and used them only to shift a cut. The simulator charged a transaction to its first key's
group, so no test could show the harm.

A first prototype refused cuts that most transactions cross. It held for about 12 s, and then split all the same. Reading the code
gave two leaks, either of which suffices:

- The route grows to 256 MiB in about that time and is split by size. A whole move of one half then divides every checkout, and no cut is involved.
- A client reports a held-back transaction as puts of its anchor. So under a backlog, the transactions vanish from the samples.

## The design

| Part | Why so |
| --- | --- |
| Leaders report **key sets** for the whole group, not bounds for each route | A transaction spans routes. A commit lists its participants, so divided ones show too |
| A held-back report counts as a sampled arrival with a similar anchor | It needs no change of clients, so those of 0.2.0 are covered |
| Each change is **priced** just before it is committed | One check covers cuts, moves and hot keys. The planner for single keys stays as it was |
| A **partition** orders sets by their lowest key, and cuts each key range at the same sets | `seat/SECTION/…` and `stock/SECTION` have no single cut that keeps a checkout whole |
| Otherwise the **neighbors** move, and only then is a division considered | Two phases cost 2.5 to 3 times one, so few divisions pay |
| **Colocation** of divided transactions | Routes are often cut before the checkouts begin, by `prepare` or for another load |
| **Undo** by measured goodput | A price cannot know a shared disk. Goodput counts written keys, because served load rises when transactions are divided |

## What each part gains

Simulated: 100 generated sales (seeds 2000 to 2099 of `TestSchedulerNeverLowersTheGoodputOfARandomSale`), each against a paused scheduler.
Goodput is in keys. The mean caps each ratio at 4.

| Scheduler | Sales below 0.95 | Worst | Transactions alone below 0.95 | Mean ratio |
| --- | --- | --- | --- | --- |
| Neither prices nor undo | 17 | 0.03 | 30 | 1.33 |
| Undo alone | 16 | 0.29 | 28 | 1.36 |
| Prices alone | 0 | | 2 | 1.42 |
| Prices and colocation | 0 | | 3 | 1.41 |
| All | 0 | 0.95 | 3 | 1.41 |

Undo alone is no fix: keys cannot return before their import ends, and the sale fails meanwhile. The generator rarely begins divided, so
it shows little of colocation. In each of the last three sales, reads of the same seats needed a spread.

Measured on real processes, on a shared machine at a load average of 40 to 70. Rows with a limit are functional tests, not benchmarks.

| Load | Before, or paused | Now |
| --- | --- | --- |
| 410 `MULTI`/s with one stock; limit 1,000 | 42 to 50% fail (0.2.0) | none, in 2 of 2 runs |
| 260 checkout scripts/s; limit 1,000 | | none fails, no change |
| 700 `MULTI`/s with two counters that begin on different groups; limit 3,000 | 6,861 of 6,940 fail (paused) | 316 fail, all before the colocation took effect |
| `checkout.yaml` at 110,000/s, no limit | 104,565 three times (paused) | 104,565, 104,565, 96,040; no change in any |
| `checkout-two-counters.yaml` at 80,000/s | 67,824, 75,861, 75,861 | 75,861 three times; no change |
| `checkout-sections.yaml` at 130,000/s | 123,577, 109,971, 122,503 | 102,484, 122,853, 123,562; spread in each |

The last three rows had all nine nodes on three cores, so a spread could gain nothing, and runs without any change differ by 10%.
`benchmarks/sales/goodput.sh` repeats them.

## Wrong guesses

- **Expand held-back reports by route.** Puts beside the checkouts then counted as checkouts, and their neighbors never moved. Matching by anchor fixed it.
- **A margin of 1.5 on the overhead suffices.** A simulated checkout of 12 seats was divided among six groups that all stayed overloaded, and kept 0.75.
  Measured earlier, two-phase goodput falls to a third under a backlog. The margin is now 3 if a group stays overloaded.
  So four random seats at 2.4 times a group's capacity are spread on 16 groups, and no longer on four.
- **Commits show divided transactions.** They did in the simulator. On real processes almost nothing commits under a contended lock. The scheduler saw only
  the repeated prepares, spread those in 19 changes, and 85% failed. Leaders now report prepares too.
- **A colocation ends the matter.** Attempts that had begun kept their two phases, looked like a load of 340% on single keys, and the seats were cut again
  after a second. The routes are now held for 2.4 s.
- **A few misplaced sets do no harm.** On real processes a partition left 4% of one section's seats apart from its stock. Those checkouts contended for the
  lock, so a colocation moved a route with nine stocks to them, and back, twelve times in five seconds. Now a shared key weighs four times as much in a partition.
  A colocation needs 5% of the transactions' load, must not divide more than it unites, and moves a route once in 30 s.
- **Divide early, like any other load.** A simulated division at 95% kept 0.95 of the paused goodput. A division now waits for real overload.
- **The price rejects every bad partition.** It uses the sample that the partition was fitted to. Random keys so gave 36 pieces (seed 5027). A partition now has
  at most one run for each part and key of a set.
- **Bar only the undone pieces.** The next relief then moved another piece of the same range, and was undone too. A record now includes the earlier ones that it overlaps.
- **A cut that divided a section on real processes was a leak.** It came after the load had ended, from the checker's reads. The search still found that a stall
  leaves few sets, between whose keys any cut looks free. A change now waits for five expected keys.
- **A route on a group of the trial is where the trial put it.** An undo then reversed an operator's move between those groups. A trial now
  remembers the group of each piece. Ending the trial at any foreign move was simpler, but would leave the other harmful pieces.
- **Relief's skips explain a missing colocation or undo.** Blocked transactions often trigger no relief, so nothing was logged. Both now have a reason of their
  own, because the log folds the skips of one route and reason, and would lose their details under an existing one.
- **Count goodput in operations.** A colocation that traded 50,000 puts for 13,000 checkouts of four keys then looked harmful. The test counts keys.

Not built: a general partition of the hypergraph by connected components. One transaction across two sections would join them, and
transactions without a shared key form no component at all.

## Keys that begin with the time

Each second's load took six routes, and the budget refills by 1.5. From second 25, 1% failed and the median was 450 ms (measured). A larger budget only
delays that. So while the budget is short, pieces without load for 2.4 s return to the group that was cut and merge, and each merge refunds a route.
None fails now, with a median of 5 to 6 ms and 72 routes after 45 s (3 runs). Each second still begins with an overload until its cut.
That state was not stable. On a starved machine one late cut left its targets a backlog, which excluded them as congested for 1.2 s. The next second's load then
overloaded the fewer groups that were left, and so on: the median stayed at 400 ms in three runs of three. A congestion that follows the receipt of a relief now counts only
while it lasts. After a pause of the catalog for 0.9 s, the median returned to 3 ms within 10 s, and stayed near 400 ms without the change (one run each).
Extending that to minor routes made an even overload 8% worse than its test permits.
A first version gathered the pieces on their left neighbor's group. That also moved the route into which the next second's load would come.

In a simulation of two sales, returned pieces were relieved again within half a second, and returned again. Waits for locks had lowered their former group's
estimated capacity to 2%, so what was quiet on the others overloaded it. Comparing the piece's latest load with that capacity left 69 of 79 changes, with reversals. A piece now
returns only to a group with at least a quarter of its owner's capacity: 45 changes, and none reverses a return.

## Costs of operations

A change of an expiry copies the stored value, and now counts as half a put of it. That factor is an estimate. A disk read already lowered the capacity.
It now also weighs its key's share of the load, without changing the total: as a surcharge it would have been counted twice, and would
have split groups that only have an artificial limit.

## What it costs

Recording a checkout takes 0.27 µs instead of 0.16 (`BenchmarkCheckout`, measured, three pairs), about 1% of a leader's time for it. Single-key operations
are unchanged, except that resent ones are sampled. A window of a group with transactions has up to 24 KiB more, or about 100 KiB with the longest keys.

## Prices with loans and gates

Once a hot key could be the anchor in any order of keys, or be lent, and gates kept 85% of the two-phase goodput in an overload, three rules priced
costs that were gone. All figures are simulated.

| Change | Before | After |
| --- | --- | --- |
| The fixed anchor of an idempotent transaction is deleted. A key set says instead whether it commits on loans, and is then not blocked | Idempotent checkouts on spread seats: hundreds a second; a colocation in a full cluster kept 0.80 | Both keep over 0.95 |
| The margin of 3 for groups that stay overloaded is deleted | Four random keys at 2.4 times a group's capacity stayed on one of eight groups | Spread; under 5% fail. Four groups still make no change |
| Congestion without shedding sets no ceiling while a quarter of the load is divided transactions | An idle group counted as 233% loaded | No group counts as overloaded |

Of seeds 2000 to 2199, only 2133 then stayed below 0.95: 0.92 for 0.77.

- **Loans are judged by commits, not by prepares.** A prepare that asks for a loan can be refused, as for a key in a feed, and looks the same. A second hot
  key is still not separated from its anchor for load: that costs three times the CPU, and nothing shows beforehand whether it can be lent.
- **Wrong guess.** In seed 2133 the stocks' group finds no target, because its backlog makes each participant look congested. Admitting idle participants
  as targets made 140 changes instead of 8, and gained nothing: they spread their prepares among each other.
  The cause was the simulator, which let no route change during its import. With that modelled none fails, with or without a rule for participants, so there is none.
- **A second fault of the simulator.** It fed single operations to the sampler as held-back reports, which beside checkouts all counted as checkouts. Seed 7151 then
  spread no reads, and kept 0.94. They are arrivals now. Of seeds 7000 to 7199 none is below 0.95 in all, and one is for its checkouts alone.

### The same prices on real processes

The simulator's overloaded two-phase commits keep 85% instead of 50%. With 50%, only the random transactions' test fails, so they were checked on real processes: measured on a busy machine,
with `--capacity-limit 4000`, four random keys and 2,700 transactions a second for 12 s. Every check passed.

| Groups | Succeeded, paused | With the scheduler | Spread by hand |
| --- | --- | --- | --- |
| 4 | 46% | 46%; no change | Not run |
| 6 | 46% | 61% | Not run |
| 8 | 46% | 87% and 91%, with 25 and 40 changes | 100%, and 98% with the scheduler on |

The division gains as priced, but the simulator's 95% on eight groups is too high; with 50% it gives 68%. Checkouts with two counters on different groups all succeeded at 4,000 a second, which needs loans.

## Open

- Without loans, idempotent checkouts on seats that another load has spread keep 0.31 (simulated).
- Seed 7126: a flood above both groups' capacity is spread to the group of later checkouts. The total rises by 40%, and the checkouts keep 0.84.
- Without loans, a colocation of blocked checkouts can overload its group, and keeps 0.82.
- A harmful move lasts as long as its import.
- A read across groups arrives in parts, so divided reads are not colocated.
