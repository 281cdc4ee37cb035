# What broke with 2,000 clients and 50,000 routes

All figures are measured, one run each, on the fleets of docs/scale.md at commit 20e7920. [fan-in.md](../design/fan-in.md) continues from there. The first three sections
are from 200 groups with direct clients, the next two from 20 groups with gateways, and the rest from one machine.

![Load, p99 and failures of the phases on 200 groups with direct clients](../../docs/images/fleet-phases.png)

## Cold start

**Problem.** 2,000 clients with empty caches need up to 100 million route entries from five 2-core
catalog machines.

| Design | Result |
| --- | --- |
| Each of 200 generators lists the routes at the catalog leader | No generator had its list within 10 s. The leader marked live nodes as down (683 log lines by the end of the next attempt). |
| Clients read the table in order, the page size follows the latency, the attempt timeout is a fixed 250 ms | The queue of lookups outgrew the timeout, so replies came too late and were requested again. Not warm after 40 s. |
| Pages of 1,024 routes, an attempt timeout of three times the last latency (250 ms to 4 s), and no quadratic search in the lookup | Progress, but the clients gathered on one catalog node (48,000 of 102,000 lookups). After 45 s, 9% of operations still failed. |
| **The same, with each page from a random catalog node** | **Warm in about 22 s and 109,000 lookups, 19,000 to 27,000 for each node. No operation failed afterwards.** |

**Choice.** The last row. A client with at most 256 routes still looks up only what it uses.

**Wrong guess.** Smaller pages were meant to relieve a slow catalog. They multiply the number of
lookups instead. With one lookup in flight for each client, it is enough not to give up too early.

**Not solved.** The transfer still grows with clients times routes. Gateways divide the first factor.

## The sale

**Problem.** The machines of a hot group saturate on packets, and its handoffs stall. A client with 150
operations/s sends about one in each frame, and each machine's tunnel cost about twice Hollowbrook's CPU.

**Tried without a gain.** A client probes the followers every 40 ms once the leader has been silent
for 100 ms, which could be 100,000 probes/s from 2,000 clients (extrapolated). A variant scaled the
probe delay, the probe interval and the linger (up to 100 ms) with the group's latency. Nearly all of
a sale that started on one group still failed, so the variant was dropped. That run had no control
with the same start, so it does not show that probes are harmless.

## Counters that were too high

The 200-group run's counter check failed on counters that an aborted run had already incremented; a
sharded check assumed the scenario's initial value. To look for a real duplicate, the same distribution
ran on one machine with fresh counters: four shards of 50 clients, four groups with an artificial limit,
over half of the operations refused or timed out, and the hottest leader killed four times. All 1,000
counters were exact. The check now reads the values before the run. The catalog audit, which listed 50,000
routes for each version and never finished, now reads each version's changes and compares one listing at the end.

## Fanning clients in

| Option | Result |
| --- | --- |
| The Redis protocol | Not built. A connection's batch waits for its slowest group, and replies have no revisions for the history check. |
| A proxy that only merges frames | Not built. It keeps exactly-once across a gateway's failure, but also 2,000 route caches and 2,000 sessions in each group. |
| **A relay into the gateway's engine, with results in any order** | Chosen. A client never resends, so a gateway's failure leaves unknown outcomes. On the fleet it costs about 15 to 25 µs of gateway CPU per operation, mostly in system calls and wake-ups. |

![Load, failures and p99 of the phases on 20 groups](../../docs/images/fleet-20-groups.png)

Each row keeps the changes above it. The load is the background, and then the sale on top of it.

| Change | Raft frames/s | Background p99 | Sale p99; clean seconds |
| --- | --- | --- | --- |
| Gateways with a linger of 2 ms | 54,000 | 35 ms | 60 ms; 36 of 73 |
| Two processors a node, three a gateway, and a disk with faster syncs | 52,000 | 36 ms | 61 ms (with faults) |
| Reads share the next write's entry | 25,000 | 26 ms | 46 ms; 60 of 73 |
| A linger of 10 ms: 6,000 instead of 23,000 client frames/s | 21,000 | 35 ms | 64 ms (with faults) |
| The assumed link capacity is 60,000 instead of 120,000 puts/s | 20,000 | 38 ms, during the sale | 39 ms; 71 of 73 |

- **Wrong guess:** that fewer threads and faster syncs would help. The machines are bound by wake-ups per packet.
- **Read rounds were over half of Raft's frames.** An entry that is proposed after a read arrived confirms it as well.
  The switch `--reads-share-writes` is off by default, because on a fast network the read would wait for a log sync.
- **The linger only costs on 20 groups.** It is there for 200, where a gateway would otherwise send ten times the frames.
- **The link.** One group collapsed near 100,000 puts/s. At the higher estimate the sale went to 7 groups, and at the lower to 10 and then 20.
- **Catalog commits.** Ten overloaded groups already caused 15 a second, and nothing bounded the sum of plans and ends of
  handoffs. They now share a limit of 20. No run has reached it.
- **A storm under real overload** was not run: each machine holds replicas of six groups, so overloading half of the groups
  overloads every machine, and no move helps.

## The message load of 200 groups, on 20

A temporary build gave each of two gateways ten engines on one thread, with a linger of 12 ms. Each gateway then sent 16,000
frames/s and each leader received 1,600, as they would with 20 gateways and 200 groups. The background had a p99 of 39 ms and 29
of 30 clean seconds. Raised to 2.5 times, nothing failed, but p99 was 66 to 107 ms from 1.25 times on, while one generator lost
up to 3.2 cores to steal. With one engine each, the same machines stayed clean up to 3.6 times.

The 200-group run with gateways is scripted, and has not been made on a fleet.

## Fitting 600 nodes on one machine

**Problem.** Without a fleet, one 32-core machine had to show what depends on the number of groups and routes. 40 groups
already saturated four cores at 12,000 operations/s.

An idle group sends 40 Raft frames a second for heartbeats, and a few for the quorum rounds of its reports. An idle node has 12 to
17 MiB of anonymous memory, and 16 MiB of preallocated log. Its CPU goes to the Go runtime, not to these messages: after
each event the runtime's monitor thread polls at 20 µs, which made 270 of a follower's 400 wake-ups a second.

| 40 groups on four shared cores | Idle follower: CPU, wake-ups | Follower and leader at 20 entries/s | p50 at 8,000 operations/s |
| --- | --- | --- | --- |
| Default | 12 ms/s, 400/s | 20 and 38 ms/s, saturated | 174 and 221 ms |
| Timer slack of 2 ms | 6.1 ms/s, 200/s | 15 and 36 ms/s | 52 ms |
| **The same, with `SCHED_BATCH`** | **5.9 ms/s, 180/s** | **14 and 31 ms/s** | **37 ms** |

**Choice.** `local.sh` sets both for its processes. The product does not: it would delay timers and wake-ups to save
under 1% of a core.

- **A frame costs about 2 ms of CPU on three cold processes, and an operation nearly nothing.** So the linger and the number
  of gateways set the cost, not the rate.
- **Wrong guess:** that CPU would be the limit at 200 groups. The disk was. With 60,000 operations/s in 7,500 frames/s, p50 was 129 ms and 447
  operations failed; in 4,100 frames/s it was 134 ms, with a third of the machine waiting for I/O. At 2,400 operations/s, p50 was 4 ms.
  So the background got its own rate. A storm keeps all groups writing, and stays near that limit.
- **Wrong guess:** a linger of 100 ms, to halve that. The artificial limit's token bucket holds 50 ms and a load window is 100 ms long, so
  a frame that long overloads a group by itself. A third of a storm failed, on cores that were also saturated.
- **The harness was part of the load.** Scraping 600 nodes every 10 s would cost about 1.3 cores (extrapolated from 120), so it is off.
  The unscaled history stream alone overloaded its group.
- **Commit-only appends** and their acknowledgements were 130 of 285 Raft frames a second, at 32 entries a second. A commit delay of 100 ms instead
  of 10 left 203 frames and saved 11% of the CPU. Under the fleet's load the next entry replaces them anyway.

## Probes that sustained an overload

**Problem.** On ten cores, 200 groups were just saturated. After a fault they did not recover: two gateways sent 9,760 frames/s for 1,400
operations/s. Every leader was silent for over 100 ms, so every group's followers were probed every 40 ms, which kept the leaders slow.

| The sale with faults, at 1,000 operations/s of background | Gateway frames/s | Background failed | Seconds with failures, of 40 |
| --- | --- | --- | --- |
| A fixed delay of 100 ms | 9,760 | 39% | 36 |
| **Three times the leader's usual response time, from 100 to 500 ms** (6d1e444) | **2,577** | **6.5%** | **19** |

**Choice.** The second. A follower campaigns only after 500 ms of silence, a closed connection still starts the search at once, and a group that
answers within 33 ms is probed as before. A fixed budget of probes for each client was not built: it would delay the search after a zone's loss.
The variant that was dropped under "The sale" probably had a gain that its run could not show.

## What the rehearsals found

| Finding | Fix |
| --- | --- |
| A restart of 120 nodes took 83 catalog commits in one second: one for each node that went down or came back | One command every 500 ms covers all nodes, and counts towards the limit of 20 |
| The commit index in the metrics was up to a tick old, which distorted commits per second | It is read at each scrape |
| Five sales in five minutes of churn gave too few decisions to audit | 20 sales, with the catalog's leader paused or killed in every second ramp |
| The report summed only the processes that were sampled in the same second: 0.6 cores where `perf` showed 2.8 | It sums each process's mean |
| The simulator's set-up put all ranges of the storm on one group | The storm has a presplit form for it |
| The metrics recorder's children inherited its lock, so a quick restart recorded nothing | They no longer do |
| On saturated cores the catalog's leader got one share in 600, and an audit ended incomplete after ten seconds without an answer | The storage processes run with a lower priority |
| 20 generators needed up to 19 s to read their sampled keys, and missed the start | The pause between phases is a setting |
| A sale with faults showed no decision. The check's initial reads had exceeded the artificial capacity, and split the event before the start | The scheduler is paused during those reads. That run counts only towards the checks |

## What 200 groups on one machine showed

docs/scale.md at commit 20e7920 has the figures. The counter check and the audit passed in all 20 phases, also with leaders killed and
up to 91% of a sale failing. That supports the explanation under "Counters that were too high"; the old run itself cannot be checked again.

- **The storm is bound by the budget of 20 changes a second.** The number of overloaded groups fell by about nine a second, so 200 overloaded
  groups would need over 20 s (extrapolated). In two of three runs, writes kept failing on groups below their limit. The disk is the likely cause:
  their p50 was twice that of the third run. No run isolated it.
- **The catalog's leader has little margin in a storm:** 0.9 cores in the worst second. In one profile, queries took 16%, from the two checks and five
  dashboards, and handling reports 15%; the scheduler's rounds took 4%. Most of the rest is sockets and the runtime.
- **The fault script disturbs the run.** Seconds 9 and 23 of the sale with faults were never clean. In them, 100 hosts start a process to ask for the hot leader.
