# Gates for work of several rounds

## Problem

At three times capacity, transactions and reads on several groups lost most of their goodput. The gate of 0.2.0 watched only the commits on the anchor's group,
and reads passed none. `TestGoodputOfTransactionsAtThreeTimesTheCapacity` shows it: simulated, two groups with an artificial capacity of 4,000, four clients, a timeout of 1.5 s.
Each figure is goodput over the peak of a closed loop. "Before" is one seed, and precedes the priority of commits in the engine. "After" is six seeds.

| Request | Before | After |
| --- | --- | --- |
| Writes that overload both groups | 0.61 | 0.97 to 0.98 |
| The participant's group | 0.57 | 0.99 to 1.00 |
| The anchor's group | 0.85 | 0.88 to 1.00 |
| Reads of 8 keys | 0.19 | 0.99 to 1.00 |
| Reads of 16 keys that change | 0.26 | 0.87 to 1.00 |
| Reads of absent keys | 0.87 | 0.99 to 1.00 |
| Bulk reads of 150 keys, of which 3 change | 0.02 | 1.04 to 1.11 |
| Of 400 keys | 0.00 | 0.92 to 1.20 |

No request that started 1 s after the overload failed. In 7 of the 48 runs the slowest still took 0.1 to 0.5 s; most took 10 to 30 ms.

## The collapse of the checkout had another cause

On real processes, a checkout with one stock fell from 9,500/s with 256 in flight to 2,000/s with 4,096, and the new gate alone did not change that. Counting the results of
prepares showed why. One conflict on a buyer's key made that key as contended as the stock, so the retry chose the other anchor and locked the stock. Each such lock failed hundreds of
commits. The table now counts conflicts, and the hottest key's group is the anchor.

## Real processes

Measured on a machine whose load average was 50 to 150 on 32 cores, so equal runs differ by a factor of two. Two groups share one core, four direct Go clients have a timeout of 2 s,
and there is no TLS. Each figure is the goodput at three times the rate of the preceding closed loop, over that rate. The builds alternate, and both have the engine's priority of commits.

| Request | Without the gates | With them |
| --- | --- | --- |
| Checkout with one stock | 0.36, 0.60, 0.45 | 0.83, 0.53, 1.40 |
| Two new keys | 0.34, 1.09, 1.26 | 1.53, 1.26, 0.82 |
| Read of 8 keys | 1.24, 1.39, 0.92 | 0.84, 0.87, 0.65 |

These neither confirm nor refute the target of 0.85, and need a quiet machine. The last row shows no overload of the groups: the generator fell seconds behind, and the nodes were half idle.
With 32,000 callers in a closed loop, that read had 106/s before and 52,600/s with the first version of the gates (one run each).

On a quiet machine, `benchmarks/sales/overload.py` gave these goodputs at three times the peak (measured, TLS, all nodes on one core and the generator on four). The peak is
the best clean second of a ramp, in steps of a tenth of its end, so a ratio above 1 only shows that step. "After" is the p99 from one second after the burst, at half the peak.

| Request | Three runs with [loans](loans.md) | After, ms | Release 0.2.0, without its first run |
| --- | --- | --- | --- |
| Puts | 1.07, 0.94, 0.70 | 161, 36, 442 | 1.06, 0.82 |
| Holds | 0.84, 0.92, 0.79 | 309, 74, 130 | 0.89, 0.81 |
| Transactions on one group | 0.94, 0.91, 0.71 | 549, 25, 110 | 0.93, 0.88 |
| On two groups | 0.85, 2.26, 1.20 | 1,000, 50, 1,000; some fail | 1.04, 0.92 |
| Reads of two groups | 1.09, 1.38, 0.50 | 26, 17, 139 | 0.39, 0.31 |
| Checkouts on three groups | 1.07, 1.41, 0.78 | 58, 42, 54 | Not run |

So neither target is confirmed. Profiles and traces on a busy machine show three causes:

- The nodes' core did useful work throughout: half was apply, and the resolver did not appear. Its capacity falls for a second or two at a time, probably when the replicas that share it write checkpoints.
- For reads, the generator's threads were saturated. A call that its gate refuses has already been encoded, divided and queued. The later rounds wait behind that work, and the gate takes the delay for the group's.
- In one of two traces of two-phase writes, one client's limit fell to 5 while the leader kept shedding its commits. It needed a second after the burst to grow again, and its queue expired meanwhile.

### A starved gate

[overload-fairness.md](overload-fairness.md) has the later fix. Two-phase writes failed over a second after the burst in 3 of 17 runs (measured on a busy machine, with a given peak of 12,000 or 13,000/s). A trace of the three clients' gates in one of them shows why:

- One gate had taken the queueing that the others caused for the group's usual latency, because it survived a halving of its own load. Its limit was about 800, and the others' 20 to 130.
- After the burst the rounds took 20 to 45 ms. Between 25 and 50 ms of delay a limit grows by only 4 in a period, so the starved client kept its queue, and a stall of 250 ms then expired it.

Growing by an eighth for each round within 50 ms kept the simulated goodputs, but closed neither `TestAGateThatOthersHaveStarvedOpensTooSlowlyAfterABurst` nor the real failures: 2 of 8 runs, against 0 of 8 in turn without it. Removed.
Faster growth would probably let the mistaken gate starve the others more. A leader that reports its own queueing delay would remove the guess, and was not tried.

### The latency of bulk reads after an overload

Reads of 400 keys cost a tenth of a second each, and the test limits the slowest after the overload to 500 ms. Simulated, with a different set of runs for each row:

| Step | Seeds | Over 500 ms | Slowest, ms | Lowest goodput | Lowest share of a client |
| --- | --- | --- | --- | --- | --- |
| Before | 64 | 1 | 774 | 0.91 | 0.33 |
| A read keeps its slot while operations are shed | 96 | 4 | 1,137 | 0.89 | 0.38 |
| That, and the newest first after an expiry. Removed | 64 | 1 | 633 | 0.91 | 0.24 |
| Such a read also lowers the limit at once | 96 | 6 | 675 | 0.90 | 0.62 |
| **Also lock the often changed keys at once after a shed operation** | 96 | 1 | 560 | 0.84 | 0.62 |

The slowest seeds had a client whose operations were shed, whose slots therefore lapsed, and which started reads that all timed out. The other slow reads were among four or five that arrived together at a third of
the capacity, and each change of a key cost them another check of all keys. The last step also raises the peak, so its ratio is lower. The test still fails for 4 seeds of 96.

## Design

An attempt takes a slot in the gate of each of its groups, and waits only at the fullest. A gate lowers its limit after two periods in which fewer than one round in eight
was within 50 ms of the group's usual latency.

| Option | Result |
| --- | --- |
| Wait at each gate in turn | Not built. With two full gates, the whole queue moves back and forth |
| Reduce on the median latency, or on failures | Not built. One contended key, or one route that single writes overload, would throttle the group's other transactions |
| One kind of samples for all first rounds | Cheap reads hid slow prepares, and some reads of absent keys timed out |
| Take a higher latency as usual only at the lowest limit | A step of the network's delay throttled a client for 7 s. It is now also usual once it survives a halving of the load |
| 75 or 100 ms instead of 50 | The worst of three seeds had 0.79 and 0.85 |
| Reduce by Little's law alone | On a shared core, one stalled period cut the limit from 176 to 12. A step is now at most a factor of four |
| Serve the newest first | Not built. It fails the oldest calls of a closed loop for good. Instead a queue that has had expiries drops its old calls once it drains |

Queueing also makes keys change between the rounds of a read, and the answer to a change used to be locks, which cost about ten times as much.

| Step, one seed each | Reads of changing keys | Bulk reads of 400 keys |
| --- | --- | --- |
| The gate; a bulk read locks no unchanged key after a shed operation | 0.70 | 0.43 |
| Later rounds go first in the engine | 0.74 | 0.68 |
| Under overload a read of a transaction reads again, twice, before it locks | 0.99 | 0.60 |
| Under overload a bulk read locks at once the few keys that have often changed | | 1.12 |

## Limits

- A gate belongs to a group, because the coordinator knows no routes. If over seven eighths of a client's attempts on a group are for one overloaded route, the rest wait with them.
- Once an engine serves its backlog newest first, rounds look prompt and the gate stays open. The engine then sheds by itself; those are the lower figures above.
- A usual latency above 450 ms counts as congestion.
- Cost: two clock readings for each part of a round, and two more allocations for each transaction on several groups (21). One on one group pays nothing.

## Commits that time out

On 200 groups, 99% of 80,000 checkouts a second failed for as long as they were offered, 81% of the Go clients' by a timeout. The stock's leader admitted about 190,000 writes a second,
and four fifths of its time in the state machine went to resolves (one profile). A gate ignored a round that had timed out, as an outage. So once the stock's leader was a timeout behind, every attempt
started, and left intents whose resolves kept it behind.

Such a commit now counts with its latency. In a queueing model at 60% of the capacity, with two resolves for each abandoned commit, a stall of 1.5 s ended all goodput for good.
It now fails 3,368 calls, and none from 2.5 s after the stall on (simulated). The price is that a gate also closes in an outage that outlasts the timeout, and has to open again.
This was not run on many machines. Latency and the number of clients alone are not the cause: with 32 gateways, 32 Go clients and 10 or 25 ms on every link, `mixedSale` failed no transaction and up to 0.4% of its scripts.
