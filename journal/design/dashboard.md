# A dashboard that does not hide an overload

## Problem

The first dashboard asked the catalog's leader once a second for the 200 hottest routes, and kept three minutes in memory. In Chromium:

| Case | It showed |
| --- | --- |
| 250 of 5,000 routes overload their group | At most 3%: a row had its hottest route, not the sum |
| Four steps to 200%, each relieved in 0.6 s | One peak |
| A group without a leader; a catalog outage | 0% load; a smooth fall |
| A restart, or a visit ten minutes after the sale | Nothing |

The faster the scheduler, the less a poll sees. So the leader now condenses every load window into a sample a second.

## What a cell means

Only the last option was built. The others were reasoned through on three cases: the 250 routes, a relieved sale, and the normal load of 200 groups.

| Option | Fails for |
| --- | --- |
| The hottest route of the row | The 250 routes |
| The sum of the row | The row of all cold keys, which holds a hundred groups' load, and a sale that is spread and healthy. Peaks of different instants also add up to a load that never was |
| The largest sum of one group | The 250 routes again, once the rows divide them |
| The group's utilization, scaled by its hottest row | A wide cold row becomes the group's hottest, and turns red for a sale elsewhere |
| **Join routes of similar load into ranges first; then the largest sum of one group's ranges** | Load that is scattered thinly. The first row, the busiest group, covers that |

A peak is averaged over 100 ms, because a shorter window shows single batches of a client.

**Wrong guess.** I bounded a sample to 4 KiB by keeping the busiest groups that fit. The first screenshot had a white stripe through a sale on 40
groups: for two seconds one 4,000-byte hot key took the whole budget, and 39 overloaded groups looked idle. No assertion had noticed. Keys
now have their own budget, and a busy group keeps its hottest range whatever the size.

## Where the history lives

In the catalog's log it would be the same on every node, but add a commit a second and tens of MiB to each checkpoint, for data that may be lost.
Each node therefore appends to its own file, unsynced, and the leader's last five minutes cover a restart. The price is that a node which was down
for longer has a gap that the others lack.

A day at one second would be 350 MB at 4 KiB a sample (derived). Tens of seconds after the first hour make 12,000 samples, and up to an hour of
intervals with an overload stay unmerged, because those are the ones that people open.

## Latency

A leader cannot see the time that an operation waits in its client. With a group limited to 1,000 operations/s and three times that offered, the
longest time at the leader was 15 ms while most requests were refused and resent (one run). So a request carries its client's recent maximum. A maximum
merges across groups and columns without a histogram, and is never flattering.

## Figures that contradicted each other

Watching real overloads in a browser gave these wrong figures.

| Seen | Cause | Fix |
| --- | --- | --- |
| A hot key at 292% of a group whose peak was 148% | The peak was an average over 100 ms, but keys and ranges came from its last window, which may be 10 ms of one burst, or of none. **Wrong guess:** that retries were counted | Take only proportions from the busiest window, and the level from the average. The same cause made the integration test fail on a busy machine, with a range at 56% under a peak of 314% |
| One overload of group 1 for 15 s, although the key moved to group 2 after 2 s | Consecutive seconds were joined across groups, and a sample did not say which group shed | A row for each group; a group's peak has `has_shed` |
| No overload, and a peak of 95%, beside a split "at 190%" | The split came after 50 ms, so no average over 100 ms exceeded the capacity | A change for overload records its route's load as a peak. A shorter average was rejected: `TestBatchInAShortWindowIsNoPeak` shows 250% for a group at 50% |
| A report's load of the groups at 3,432% after a restart of all nodes, which flattened the rest of the chart | A new leader's first short window holds the clients' whole backlog. The gap before it did not remove that sample | The axis ends at twice the highest load of two consecutive samples. The legend still has the value |
| `incomplete_evidence` as the verdict for 3 s of a steady overload, while the scheduler was paused | One commit repeats skips of several reasons, and the verdict took the last | `paused` takes precedence among the current skips |
