# Placing replicas and leaders

This entry records reasoning and simulated tests. Nothing here was measured on a fleet.

## Replicas

The loss of a host or a zone must leave every group a majority. The rules are strict: distinct hosts, and
from three zones on, at most a third of a group, rounded up, in one zone.

| Option | Why not |
| --- | --- |
| Prefer distinct zones, fall back to any spare | A zone outage would copy a third of all data into the other two, and leave every group with a majority in one zone |
| Count only the zones with running nodes | The same, because the rule would relax exactly during an outage |
| Take the first spare that fits | It can use up a small zone and strand the others. Taking from the zone and host with the most spares forms more groups |

`init --allow-shared-hosts` turns the rules off, so that a cluster of hand-started processes runs on one
machine. It is off by default, because one failure could then stop a group. `cluster start` does not need
it: it gives each process its own host label.

## Automatic replacement

The delay is five minutes: longer than a reboot, during which a copy would be wasted. It should not be much
longer, because while one replica is gone, a restart of a second one stops the group.

A replica is replaced only if both the catalog and its group's leader have lost it. By the catalog's view
alone, a partition around the catalog would replace healthy replicas. At most eight groups copy at a time.

## Safe to stop

A quorum count is not enough here: a restarted replica needs both peers to recover. And a group's report can
be a second old, which is longer than a restart. `safe-to-stop` therefore requires every other replica to be
healthy, and asks each directly.

Measured on the development machine: 12 processes restarted in 9 s under 20,000 operations a second with a 1 s
timeout. None of 299,588 operations failed, and p99.9 was 26 ms.

## Leaders

One leader moves at a time, from a host to one that leads at least two groups fewer. Each move lowers the sum
of the squared counts, so the moves end. This greedy rule can stop short of the optimum when only a chain of
moves would help; a matching would fix that, but would move more leaders.

Groups above 30% utilization, with a handoff, or with a leader younger than 10 s stay as they are: a transfer
discards the group's evidence, which is worst during a sale.
