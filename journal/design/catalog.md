# The catalog: history, directives and bootstrap

All figures are measured on the 32-core development machine while other work ran on it, so they are
upper bounds.

## History as deltas

10,000 readable versions of 50,000 routes would be 500 million routes as copies. The table is a
copy-on-write B-tree, so keeping every root was an option, but a checkpoint would still need deltas. The
catalog therefore stores only deltas (routes before and after), and rebuilds an old version by undoing them.

`go test ./internal/control/catalog -bench .`, with 200 groups, 50,000 routes and 16,384 versions:

| Operation | Cost |
| --- | --- |
| A move and its completion | 62 µs |
| Rebuilding the oldest version | 74 ms; the leader caches it while an operator pages |
| Capturing the state for a checkpoint | 4.5 ms on the control executor |
| Encoding it | 156 ms on another executor, 6.1 MiB |

Records are immutable, so a capture copies pointers only. Encoding on the control executor would have
delayed the scheduler by more than a window. At 6 MiB, one file replaced atomically is enough.

## Directives carry state

A directive holds the current routes of every span that changed since the group's reported version, not a
list of events, so a lost, late or repeated one needs no special handling. It is pushed after each commit
and repeated in each reply to a report.

`go test ./internal/control/controller -bench .` plays 200 groups at ten reports a second and 600 heartbeats, on
50,000 routes: 0.10 to 0.13 s of CPU time per second, including the senders and excluding sockets.

Route lookups read an immutable snapshot on their own executor. A cold start of 2,000 real clients on 5,000
routes made 13,000 lookups, spread over the three nodes; manual splits meanwhile took 10 to 20 ms.

Wrong guesses:

- **Pushing after every commit is always cheap.** Each push repeats all that is unacknowledged, so 200
  back-to-back bulk commits spent 5.5 of 7.2 s of apply time on pushes. Pushes now stop after 1,000 routes
  until the group reports.
- **A bulk split should commit everything, then wait.** A group's work per step grows with its unfinished
  handoffs. 5,000 moves between two groups took 31 s, and one batch finished almost nothing for about ten seconds. With
  512 at a time they took 25 s (one run each, under different background load). The groups, not the
  catalog, limit this to about 200 handoffs a second.
- **Telling the groups a new term is enough.** Cold groups reported up to 500 ms later, and until then a new
  leader knew nothing about them. A group now reports as soon as it learns the term.

## Timers that survive leader changes

A leader's memory ends with its term. With a new leader every few seconds, a 10 s stall timeout or a five
minute replacement delay on its own clock would never expire. A handoff's age therefore comes from its
commit time, and the leader commits the time at which a node fell silent: two commits per outage.

A handoff is cancelled only while its source reports. Otherwise the target is not to blame, and the
cancellation could not commit anyway.

## Creating a group exactly once

An empty directory must never create a group, and any request may arrive late. `init` therefore names the
random incarnation of each catalog process, and only that incarnation may create the group. Peers pass the
request on, so one delivery is enough. A wiped node finds its replica ID by asking its peers, not the leader:
after a power loss there is no leader until that node runs.

The first version had a hole, which the test of catalog replacement found. A replaced node that had run since
`init` erased its replica, saw its incarnation in a peer's copy of the request, and created the group again.
Now only a directory that has never belonged to a cluster may create it.

Storage groups are created while their record says so, and have no routes until it says active. The leader
confirms its term before it answers "create", because a deposed one could hold the old record.
