# The time that expires keys

## Problem

Each entry carried the median of its group's wall clocks, and log time is the maximum so far. In simulation, two
clocks that were a day ahead for one second removed a hold with a TTL of an hour, stopped expiry in that group for a
day, and did the same to the next group that received a span from it, even an empty one. One bad NTP server is enough.

## Options

| Option | Result |
| --- | --- |
| Limit each entry's step to the leader's elapsed monotonic time | Not built. A new leader has no elapsed time, so every election would either admit a jump or lose the outage |
| An offset from the group's peers only | A prototype stayed within 4 ms through jumps of a day (simulated). But a group that restarts as a whole takes its own wall clocks, and one client session needs all groups within a minute of each other |
| **One timeline for the cluster, passed on by every running process** | Chosen: [`clusterclock`](../../internal/consensus/clusterclock) |

## The rule

A process's time is its monotonic clock plus an offset. Raft frames carry a reading, except those that replicate entries.
Leaders, spares and leaderless replicas exchange one with the catalog twice a second: 400 calls a second at 200 groups.

Only a leader that has heard no reading starts a timeline, from its voters' median wall clock. Before that the catalog
waits 0.7 s for a running storage node, and a group 1.2 s for the catalog. That is the cost: a restart of everything takes 0.7 s longer, and that
of a whole group beside a dead catalog 1.2 s. A new cluster does not wait.

Two timelines can meet, after a partition. The higher rank remains, and of one rank the older: a group's own timeline is below the catalog's, and
`clock accept` starts one above all. A reading can only be late, so a clock steps forward to its source's, and never back.

## Designs that I dropped on paper

- **The older timeline always wins.** After a power loss, the first group to start under wrong clocks would have given its time to the catalog, and so
  to every group. Hence the rank.
- **Step forward to any reading.** A node that was cut off for a day, while the cluster slewed down, would have moved every clock 43 s forward on its return.
  Now only a source does that, or anyone in the first 3 s.
- **Each group slews to its own wall clocks.** At 0.1%, a group with wrong clocks is a minute from the others after 17 hours. Only the catalog follows
  wall clocks, at 0.05%, so that the others can keep up at 0.1%.

## Wrong guess

I first let a new timeline start below the log time. A floor of the highest log time would have spread the damage of a former jump, and a late
expiry seemed the lesser harm. A seeded run then restarted everything under clocks a day behind: no key expired, and every move off a group that had been
written was refused. The floor is now the time of the *last* entry, which a passing jump does not damage, and the catalog appends an empty entry every
20 s, so that its own is close to every group's.

## What remains

[bug-restart-under-fast-clocks.md](../bugs/time/restart-under-fast-clocks.md) later narrowed the first two cases to reboots and to paused virtual machines.

| Case | Effect |
| --- | --- |
| Everything restarts under clocks that are ahead; or a group does, while it reaches no catalog | It looks like an outage: keys expire early. Once the time is right again, none expires until log time is reached. A move between groups whose times differ by over a minute is refused |
| Everything is suspended | It looks like a jump: keys expire late, until `clock accept` |
| A client uses two groups whose times differ by over a minute | No session is valid in both, so it keeps changing sessions. With a day's difference none of its operations failed, and the slowest took 148 ms (simulated, one run) |

## A wrong wall clock on a leader

TLS checks certificates against the wall clock, so a leader that is two days behind accepts no new connection, while its established ones keep its quorum. A
replica whose wall clock is over a minute from the cluster time is now *impaired*, like one whose disk is full: it hands over to a voter that is not, and
campaigns last. If all are impaired, nothing moves.
