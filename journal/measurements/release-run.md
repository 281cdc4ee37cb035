# The run for release 0.1.0

All figures are measured. The measured commit is 99011d9. One change of the product follows it: a bound on the debt under
`--capacity-limit`, which does nothing at default settings. [The sales](sale-figures.md), [the fleet](../../docs/reference/scale.md) and
[the independent check](promise-check.md) have their own pages.

## Against earlier commits

Each table is one series of alternating runs on a 32-core virtual machine, with TLS, one core a node and no warm-up. Each commit uses its own
load generator. The step is the earlier commit's `scenarios/step.yaml` with `--rate-scale 5 --duration 9s --check`: 1 million puts/s on one range of
six groups. The other rows use [these commands](earlier-figures.md#peaks-of-one-group). Rates are in thousands a second. Every check passed.

| | `baseline`, 6efcb96 | 99011d9 |
| --- | --- | --- |
| Step: failed of 4 million | 300,022; 1,677; 2,103 | 0; 0; 0 |
| Step: time that was not clean, ms | 1,800; 1,000; 1,200 | 100; 200; no second was unclean |
| Step: p99 of the whole sale, ms | 1,000; 635; 651 | 49; 62; 21 |
| Puts | 651; 696; 719 | 851; 952; 764 |
| Gets | 1,580; 1,991; 1,837 | 2,575; 2,683; 1,145 |
| etcd's gets | | 22.7; 27.5; 12.2 |
| Write gap of a killed leader, median and longest of three, ms | | 21, 26; 23, 25; 54, 75 |

In the last run of 99011d9 the processors waited for the host for 8% of the time that they ran, and in the others for under 1%.

| | 20e7920 | 99011d9 |
| --- | --- | --- |
| Step: failed of 4 million | 249,899; 0; 0 | 0; 0; 0 |
| Step: time that was not clean, ms | 2,400; 1,000; 1,200 | 200; 100; no second was unclean |
| Step: p99 of the whole sale, ms | 1,000; 457; 420 | 37; 37; 21 |
| Puts | 584; 557; 651 | 621; 687; 838 |
| Gets | 2,037; 2,334; 2,101 | 1,885; 1,549; 2,101 |
| Increments of one key | 1,126; 1,489; 1,409 | 944; 920; 1,197 |
| Put latency p50, ms | 0.84; 0.83; 0.80 | 0.69; 0.77; 0.72 |
| Gets, four cores a node | 6,186; 6,014; 6,448 | 5,244; 5,212; 5,240 |
| Cold puts, four cores a node | 1,145; 1,111; 1,249 | 1,054; 1,007; 967 |

The waits for the host were 0.5 to 5%. **Four peaks are lower than at 20e7920,** by their medians: increments by 33%, gets on four cores by 15%,
cold puts by 12% and gets by 10%. On four cores the clients use 70% of their processors where they used 45%, so the client's engine is
the first suspect. None of the four is explained.

The next series shows what transactions, and everything else since 2bab3cf, cost single keys. The host was quiet.

| | 2bab3cf | 99011d9 | Change of the median |
| --- | --- | --- | --- |
| Puts | 665; 836; 834; 655 | 629; 784; 770; 672 | -4% |
| Gets | 2,401; 2,242; 2,352; 1,651 | 2,348; 1,790; 2,137; 1,960 | -11% |
| Increments of one key | 1,361; 1,301; 1,153; 1,237 | 1,415; 1,171; 1,281; 1,270 | +1% |
| etcd's puts | | 14.1; 13.8; 15.2; 12.8 | |

Runs of one commit differ by up to 45%, so this does not show the target of at most 2%, and the medians of puts and gets are outside it.

## Chaos

`scenarios/chaos.yaml` ran on two clusters at once, with invariants, TLS, three groups and two spares, on a machine that also ran the test suite.
**Neither run lasted the intended hour.** The last full hour is [that of 5df2ad8](promise-check.md#the-hour-of-chaos-and-the-seeds), before transactions. Both checks passed.

| Commit | Seed | Minutes | Faults | Checked operations | Transactions | Catalog versions | Failed operations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9cea489, with the product code of 99011d9 | 1 | 45 | 2,169 | 79.2 million | 1.9 million | 23,398 | 6.4% |
| 36f6b48, with that of the release | 2 | 43 | 1,995 | 72.8 million | 1.8 million | 20,223 | 9.9% |

In the second run another program held some of the cluster's ports for 40 s. Killed nodes could not restart, and about a third of the operations failed for
the next 200 s. In the two runs, 67 transfers of leadership and 3 replacements could not be injected. In the hour of 5df2ad8, each such case had
met another fault: the catalog had no leader, or the group had no healthy voter to take over.

## Seeds

At 3f82b39, whose product code is that of 99011d9, these seeds of the simulated suites passed: 3,300 of `TestRandomFaults`, 2,112 with transactions,
1,408 with cuts of moving spans, and 528 each with backups, orders and gateways.

## Two intermittent tests

Under the race detector, two tests of the gateway failed in some runs.

- Stalled connections exceeded the memory limit by 1%. A large `ECHO` was copied twice without a reservation, and a reservation that failed was
  counted for a moment. Both are fixed, and the test now has the budget as its bound, which is five eighths of the limit.
- A pipeline of 1 MiB values took longer than the gateway's 1.5 s on a busy machine, and correctly got a timeout. That test now gives its gateway a minute.

The stored clusters of format version 1 have fixed ports from 19400 to 19660. Where the ephemeral range includes those, an outgoing connection can hold
one. Their two tests failed so in three of eight runs on machines whose range starts at 16384. Linux's default starts at 32768.

## An hour of faults before release 0.2.0

Commit d634e80 passed an hour of `scenarios/chaos.yaml --check` with TLS and two spares: 2,906 faults, 107 million checked
operations and 2.6 million transactions (measured on a busy machine). About 5% of the operations failed.

## Release 0.2.0 against 0.1.0

Commits b066fc9 and f55271b ran alternately, three times each, on an otherwise idle virtual machine. Its host was contended during the third pair. Every `--check` passed.

| Figure | 0.1.0 | 0.2.0 | Command |
| --- | --- | --- | --- |
| Puts/s of one group | 538,000 to 749,000 | 574,000 to 785,000 | `bench -workloads put -duration 3s -in-flight 8192` |
| Gets/s | 1,478,000 to 2,261,000 | 1,627,000 to 2,253,000 | `bench -workloads get -duration 3s -in-flight 16384` |
| Transactions/s that hold seats | 66,000 to 85,000 | 64,000 to 85,000 | `bench -workloads hold -duration 3s -in-flight 1024` |
| A sale that opens at 900,000 operations/s | Relief in 100 and 800 ms; 33% fail in the third run | Relief in 300 ms twice; 25% fail in the third run | `run sale-step 450000 --duration 7s --threads 13 --check` |

The medians differ by +6% for puts, -7% for gets and -1% for transactions, which is within the noise: five runs of commit 05e3727 gave -3%, -16% and -19%. [Commands on over 128 keys](../../docs/use/redis.md#commands-on-more-than-128-keys) are slower because they
are atomic. Each bug's file in [the journal](../bugs) has the cost of its fix.
