# What the fixes for release 0.3.0 cost and gained

Release 0.2.0 (7002cc0) ran alternately with commit 8a01b61 (first table) and 7f6183b (second table), three times each, on an
otherwise idle 32-core AMD EPYC machine: one core a node, TLS, one disk. All figures are measured, and are in the order of
their runs. The changes were not measured one by one here; each design entry has its own cost.

The host was uneven. In the first table the processors waited for it for 24, 35 and 0.5 s in the old build's runs, and for
2, 14 and 0.7 s in the new build's. So the first three rows show no difference beyond the noise.

| Figure | 0.2.0 | New |
| --- | --- | --- |
| Puts/s of one group, thousands | 487; 850; 728 | 777; 621; 716 |
| Gets/s, thousands | 2,004; 2,268; 2,356 | 2,388; 1,721; 2,333 |
| Transactions/s that hold four seats, thousands | 65; 96; 80 | 81; 73; 90 |
| A sale that opens at 900,000 operations/s: failed; relief | 16,967, none; 0, 200 ms; 0, 200 ms | 0, 400 ms; 0, 200 ms; 0, 200 ms |
| 110,000 checkouts/s on three groups, scheduler paused: thousands that succeed | 95; 77; 107 | 103; 90; 99 |
| The same with the scheduler on | 3.9; 11.3; 5.9 | 104; 98; 103 |

| Figure, thousands a second | 0.2.0 | New |
| --- | --- | --- |
| 80,000 checkouts/s with two hot counters, scheduler paused | 80; 80; 80 | 80; 80; 80 |
| The same with the scheduler on | 73; 75; 72 | 80; 80; 80 |
| 300,000 checkouts/s, scheduler on | 0.8; 11.8; 1.5 | 105; 132; 105 |
| Four-seat holds on one group, closed loop | 47; 80; 85 | 68; 73; 75 |
| The same, offered 300,000/s | 43; 56; 71 | 49; 75; 72 |
| Ratio of the last two rows | 0.92; 0.70; 0.83 | 0.72; 1.03; 0.95 |
| A step to 1,160,000 puts/s on six groups: failed; highest p99 of 100 ms | 0, 144 ms; 0, 123 ms; 0, 174 ms | 0, 118 ms; 0, 135 ms; 0, 171 ms |

The checkouts came from a separate open-loop generator, which takes a unit of one stock, a seat and a buyer's counter in one
transaction, and checks that no unit is sold twice. No answer was wrong. The second table's intervals were 3 s after a warm-up
of 3 s, with a timeout of 5 s. So they show the goodput while a backlog of up to 200,000 builds, not after minutes of it, and
the two-counter row ends before the old scheduler had done its worst. The goal of 85% under overload is missed in one run of three.
