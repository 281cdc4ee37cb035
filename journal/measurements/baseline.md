# Baseline

The tag `baseline` is commit 6efcb96: the first on which the whole sale ran with a calibrated C. Several
optimizations precede it, among them the poller of `client-connections.md`, so their entries compare
variants of one commit instead.

Measured on a 32-core AMD EPYC VM with one disk: six groups, one pinned core a storage node, fsync on,
`benchmarks/sale.sh`. `--check` passed in every run.

| Figure | Result |
| --- | --- |
| C | 396,319 puts/s |
| Step to 2 C, three runs | split after 0.6 to 0.7 s; relief after 1 s; 0, 297 and 0 of 7.4 million operations failed |
| Ramp to 2 C, three runs | no failure; one or two seconds a run with a p99 above 50 ms |
| Ramp to 2 C with `--no-auto-split` | 625,866 failures in 20 s |
| Ramp to 3 C, three runs | no failure; every second clean in two runs |

The first commit that served at all, a0ca238, had these closed-loop rates on one group (three runs of 1 s):
334,000 to 750,000 puts/s, 1.9 to 2.0 million gets/s, 1.1 to 1.4 million increments/s of one key, and
32,000 to 40,000 puts/s from 2,000 clients.
