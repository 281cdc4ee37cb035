# The control plane at 1,000 groups

The question was whether any cost grows faster than the cluster, from 200 groups and 50,000 routes to five times that.
[Scale](../../docs/reference/scale.md#the-control-plane-at-1000-groups) has the figures. All are simulated, on a busy host.

| Finding | Cause | Decision |
| --- | --- | --- |
| The simulator could not set up 250,000 routes | One command cut them all, and a version is limited to 16 MiB for each group | Commands of 60,000 cuts, so runs with fewer routes keep their route IDs |
| `BenchmarkFleetSecond` failed at any size | Its scripted groups lacked the cluster version, the issued replica IDs, the lineage and fetched directives. No test runs it | Repaired |
| A second of the control plane took 0.83 to 0.90 s, against 0.10 to 0.16 s at 200 groups | Each heartbeat read every group for a result that only a forced catalog uses | An early return: 0.52 to 0.60 s, and 0.07 to 0.10 s. The builds ran at the same time, on two cores each |
| The longest round took 23 to 32 ms with 20 sales, against 3 to 4 ms with 4 sales at 200 groups | By the code, each source sorts all targets, whose loads the previous source has changed | Kept: it is below the round's 100 ms |
| A client's cache takes 20 times as long to fill in random order | By the code, each insertion shifts one sorted array | Kept: gateways load in key order, and a client pays once for each route. One insertion for each lookup's routes would divide the shifts by 64 |

The wrong guess was that the scheduler would be the problem. Its rounds are linear; the quadratic cost was in the heartbeats, which the simulator does not play.

Not measured: the scheduler's memory, a whole doubling, and the heartbeats of a forced catalog, which still read every group.
