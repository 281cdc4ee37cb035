# Starved clients under overload

## Problem

At three times its peak a group kept about its goodput of puts, but the p99 was still 300 to 400 ms one second after the burst. Profiles showed no waste on the nodes: their core applied, replicated and synced.
The generator is part of the limit. For reads of two groups it saturated four cores while the nodes' core was 14% idle, and it still lagged with nine. Traces of the engines and gates showed the rest:

| Finding | Change | By itself |
| --- | --- | --- |
| A client's in-flight limit swung between 2 and 4,400, and stayed below 100 for up to 500 ms. A client that sends its newest calls first and is served reaches older ones, which the leader preferred as urgent | A sender with under a quarter of a typical sender's admitted load is shed after the others | The lowest limit in a trace was 59 (measured, one run) |
| A new call that was shed waited behind the whole backlog | It goes by its age | Not measured |
| The backlog of an ended burst kept the group saturated until its deadlines | After a timeout of overload, a call past half of its own fails once no newer one waits | 650 ms after a burst, under 200 calls wait instead of 3,774 (simulated) |
| With a round trip of 60 ms, 72% of the attempts were shed: the limit grew sixfold after 50 ms without a refusal | That also takes three round trips | The p99 one second after a burst fell from 182 ms to below 90 (simulated) |
| A gate that others had starved grew by 4 in a period | Its step doubles while the rounds stay prompt | No call waits a second after the burst (simulated) |
| One gate of bulk reads took 300 ms for the usual latency, and started reads that failed late | Not while its operations are shed; reverted | Below |
| The revision checks of a read and the lists of writes were shed like first rounds | The leader sheds them last | Not measured |

## Real processes

Measured with `benchmarks/sales/overload.py --peak N`, on tmpfs, with the nodes on one core and the generator on nine. The host's load average was 120 to 200 on 32 cores, and the p99 before the burst was up to 1 s.
The builds alternate. "Before" is commit `3ff56d20`, so the difference includes other work. The peaks are given, not measured.

| Request, peak | Goodput before | After | p99 one second later, ms: before | After |
| --- | --- | --- | --- | --- |
| Puts, 250,000/s | 0.83, 0.87, 0.90 | 0.98, 0.85, 0.75 | 1,000, 672, 815 | 155, 348, 383 |
| Reads of two groups, 45,000/s | 0.63, 0.72, 0.76 | 0.58, 1.00, 0.70 | 104, 84, 55 | 330, 137, 223 |
| Two phases, 12,000/s | 0.74, 0.72, 0.79 | 0.59, 0.73, 0.49 | 389, 1,000, 88 | 264, 1,000, 1,000 |

Only the recovery of puts is clearly better, and two phases may be worse. The target of 0.85 is not shown; that needs a quiet host.

## Bulk reads that take locks

These serve clusters below version 4 and slow networks. Simulated, 16 seeds of `TestGoodputOfTransactionsAtThreeTimesTheCapacity`: the mean reads/s, and in parentheses the seeds at or below 0.85 of their peak.
Concurrent reads of one client merge their gets in this test, so a lower limit costs goodput.

| Variant | 150 keys | 400 keys |
| --- | --- | --- |
| Before | 44.5 (1) | 14.4 (1) |
| The changes above, without that for bulk reads | 46.5 (1) | 14.2 (4) |
| With it | 41.1 (5) | 13.7 (0) |
| Instead, a shed read raises no limit | 42.0 (4) | 13.8 (0) |
| Instead, a longer backoff after lost locks | 44.5 (4) | 14.6 (1) |

So the misses have moved from 400 keys to 150, and no variant is clearly best. The one chosen first removed a traced fault, and passed the test's default seed, which is no reason. The review below reverted it. No read of these runs took 500 ms after the overload.
Reads without locks had 1.17 to 1.52 of their peak with 150 keys, and 0.68 to 1.29 with 400 (eight seeds, before the last change).

**Wrong guesses.** Cutting the limit to a quarter at a shed operation met the ratio only because it lowered the peak from 47 to 36. Not cutting it at all gave ratios down to 0.54. Admitting the checks and locks last, and
predicting a key after one change, gained nothing. The doubling step first also doubled in periods in which no attempt ended, and opened one gate to 56 reads.

## Review

An independent review switched the changes off in one build. "Before" lacks all of the above, the pacing, and the gate's tolerance of a short congestion. "Reviewed" has them all.

### Transactions

Simulated with `-first-seed` from 101: the mean goodput a second, and in parentheses the seeds at or below 0.85 of their peak. Eight seeds, and 16 for the anchor's group, whose standard error is about 7.

| Request | Before | Reviewed | Without the doubling step | Without the tolerance |
| --- | --- | --- | --- | --- |
| Both groups | 1,325 (0) | 1,329 (0) | | |
| The participant's group | 666 (0) | 659 (0) | | |
| The anchor's group | 554 (0) | 539 (2) | 556 (1) | 541 (1 of 8) |
| Reads | 1,120 (0) | 1,102 (0) | | |
| Reads of changing keys | 564 (0) | 559 (0) | 566 (0) | 523 (1) |
| Reads of absent keys | 1,208 (0) | 1,204 (0) | | |

Two runs before had a request of over 500 ms a second after the overload, and no reviewed one. The tolerance stays. The doubling step cost about 3%, probably because it added to the growth by each prompt attempt.
**Now such growth resets the step**: 552 (0 of 17) for the anchor's group, and 1,114 (0 of 9) for reads. Doubling only after two or three periods left calls waiting a second after a burst.

Two phases on real processes show no difference beyond the noise (measured, `overload.py two-phase`, tmpfs, reserved cores of a busy host, with a generator that lagged; before that reset):

| Method | Before | Reviewed |
| --- | --- | --- |
| In turn, `--peak 12000` | 0.68, 1.18, 0.56, 0.67 | 0.66, 0.89, 0.67, 0.58 |
| Side by side, swapping cores, `--peak 10000` | 0.92, 0.75, 0.83, 0.67, 1.09, 0.64, 0.96, 1.01 | 0.63, 0.73, 0.70, 1.29, 1.05, 0.90, 1.02, 0.82 |

The means of all twelve are 0.83 and 0.83. The target of 0.85 still needs a quiet host.

### Bulk reads

The rule for shed reads lowered the goodput from 44.7 to 40.7 with 150 keys (16 seeds), and from 14.4 to 13.8 with 400 (8 seeds). It met the ratio by lowering the peak, so it is reverted.

The cause of the misses is another: a closed loop starts its reads together, so their gets merge, and a gate starts them one by one. Now a read takes equal ones from the queue with it.
Simulated, seeds 101 to 124, and 1 in the first and third rows: the mean reads/s, then the seeds at or below 0.85, and those with a read of 500 ms after the overload.

| Equal reads that start with one | 150 keys | 400 keys |
| --- | --- | --- |
| None | 43.5 (5, 0) | 14.3 (3, 1) |
| One | 55.7 (0, 0) | 15.7 (7, 3) |
| Three | 65.6 (1, 0) | 18.6 (12, 11) |
| Fifteen | 48.1 (18, 12) | 9.5 (24, 14) |
| **Three, only while calls expire at the gate** | 64.9 (0, 0) | 19.1 (2, 3) |

The choice was then checked on seeds from 201, and on the default seed. Reads of over 512 keys start alone, because large batches lost goodput.

| Reads | 150 keys: without | With | 400 keys: without | With |
| --- | --- | --- | --- | --- |
| With locks, 16 seeds; "without" is the reviewed code, "with" includes seed 1 | 38.9 (13, 0) | 63.3 (0, 0) | 13.7 (1, 0) | 19.2 (0, 3) |
| Without locks, 12 seeds | 229 (0, 0) | 303 (0, 0) | 38.4 (6, 0) | 67.3 (0, 0) |

The cost is a slower recovery of locking reads of 400 keys: up to 930 ms in about one seed of seven. Reads of different keys gain nothing.
