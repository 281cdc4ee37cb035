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

## Pieces

`prepare`, `import` and relief each had their own choice of groups. Three prepared events landed on the same two groups,
because no load existed yet, and an import of mixed sizes put 99% of its bytes on one group, because it cut by key count.

| Option | Why |
| --- | --- |
| Put pins and bytes into `status`, and rank in each client | Three copies of one rule, and stale handoffs. Not built |
| Let a cut ask for "any group" | An import takes many requests, and bytes that are not loaded yet would be forgotten between them. Not built |
| **One call that returns a group for every piece, from the ranking that relief uses** | Chosen. Two commands at the same instant can get the same groups |

A pinned route counts as half a group's capacity. The span's own pins do not count, and a piece stays on its group if that
is among the selected ones, so a repeated `prepare` moves nothing.

`prepare` cannot guess an empty prefix's keys: between `event/43/` and `event/430` it used to cut at bytes that no key has.
It now interpolates only between bounds that have as many keys of their own length between them as there are pieces.

## Cut keys

A cut outlives its key, which may be an e-mail address. Cuts are now the shortest prefix that separates two sampled keys,
or that moves a size split by at most 5% of the bytes. An isolated hot key is the exception. Separators from its sampled
neighbours would put every unsampled key near it into the route that is shed, so its bounds are the key itself, until the
history's age limit.
