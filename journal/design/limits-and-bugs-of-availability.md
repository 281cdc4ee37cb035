# Limits and bugs of availability

Release 0.3.0 stated many outages, late reliefs and refusals as limits, or only in this journal. A model judged each on the present code. A **limit** is a design bound, or a case in which no other answer
is true in both of two histories and no more evidence can be had. Any other broken promise is a **bug**. Each open one has a test that is expected to fail, and a row in the [README](../../README.md#known-issues).

The new bugs were shown by tests. The verdicts "fixed" and "limit" rest on reading the code, the journal and the existing tests.

## Outages

| Case | Verdict | Why, or where |
| --- | --- | --- |
| `FEED.READ`s exceed a gateway's memory | Fixed | [feed-read-exceeds-budget](../bugs/redis/feed-read-exceeds-budget.md) |
| Routes and the log's index are outside `memory-mib` | Limit | Bounds: 56 MiB of routes, and 16 million entries |
| No election, or no deletes, on full disks | Listed | `full-disks-elect-no-leader`, `failed-checkpoints-block-deletes` |
| A voter's process restarts before a failed one is demoted | Bug | `early-restart-stops-group`: [history-live-majority-waits](../bugs/replication/history-live-majority-waits.md) |
| Two intact replicas wait after a power loss, or beside a demoted one | Limit | Equal to a rollback; only the disks survive a power loss |
| A reboot of all machines waits for `clock accept` | Limit | Equal to fast clocks: [short-reboot-expires-early](../bugs/time/short-reboot-expires-early.md) |
| New clients, wiped nodes and restarted quorums wait for the catalog | Limit | Only it has the routes and users, and can tell an old copy |
| A lock stays while its anchor's group is down | Limit | Only that group knows the outcome |
| A lock stays without the catalog | Bug | `restarted-leader-keeps-locks`: [history-locks-stay-without-catalog](../bugs/transactions/history-locks-stay-without-catalog.md) |
| A lock stays for up to 30 s after a slow attempt | Bug | `slow-attempt-keeps-locks`: [slow-transaction-never-commits](../bugs/transactions/slow-transaction-never-commits.md) |
| Only an outvoted replica has the last writes | Limit | Its difference may be in those: [outvoted-log-blocks-election](../bugs/transactions/outvoted-log-blocks-election.md) |
| A forgotten `WATCH` delays a shutdown | Limit | Equal to a slow client: [forgotten-watch-blocks-shutdown](../bugs/redis/forgotten-watch-blocks-shutdown.md) |
| One group's log time is ahead | Limit | The operator's choice; the other loses keys: [log-time-ahead-fails-transactions](../bugs/time/log-time-ahead-fails-transactions.md) |
| A client loses all addresses, or all gateways | Listed | `client-loses-all-addresses`, `clients-without-gateways-go-direct` |
| Large directives and updates | Fixed | [large-directive-never-arrives](../bugs/handoffs/large-directive-never-arrives.md), [divided-update-keeps-expired-handoff](../bugs/handoffs/divided-update-keeps-expired-handoff.md) |
| Slow recoveries; a failed `discard-old-copies` | Listed | Not reproduced |
| The target's disk fills during an import | Bug | `full-target-blocks-moved-keys`: [storage-concurrent-imports-fill-disk](../bugs/storage/storage-concurrent-imports-fill-disk.md) |
| A third start on a full disk | Limit | Bound: the reserve is for two |
| A returned replica refuses a rebuilt and moved peer | Bug | `returned-replica-refuses-moved-peer`: [control-returned-replica-refuses-moved-peer](../bugs/replication/control-returned-replica-refuses-moved-peer.md) |
| Two replicas move without the catalog | Limit | Such a restart waits for the catalog at any address: [moved-replicas-need-catalog](../bugs/replication/moved-replicas-need-catalog.md) |
| An empty replica keeps a declaration | Bug, fixed | [voting-stale-declaration-loses-writes](../bugs/replication/voting-stale-declaration-loses-writes.md) |
| A burst of changes outgrows the catalog's checkpoint | Limit | Bound: 0.5 GiB of commits between two truncations, 500 ms apart |
| A rebuild starts again | Limit | Bound of the retained log; a delay of redundancy only |
| A slow follower's backlog grows | Limit | Bound: one replica may not slow its group below 4 MiB/s. It is rebuilt: [follower-with-smaller-disk-fills](../bugs/storage/follower-with-smaller-disk-fills.md) |
| Ascending writes hold the scrub | Bug | `ascending-writes-hold-scrub`: [store-scrub-stalls-at-ascending-keys](../bugs/storage/store-scrub-stalls-at-ascending-keys.md) |
| A silent spare ends the rollback | Listed | `silent-spare-ends-rollback` |

## Sales

| Case | Verdict | Why, or where |
| --- | --- | --- |
| The sale on 200 groups; a step on cold keys; a storm or a peak there | Bug | [large-sale-is-relieved-late](../bugs/scheduler/large-sale-is-relieved-late.md) |
| 60 GB a replica | Not measured | The README says so |
| A contended host, or a failover near the capacity | Limit | Bound: the load exceeds the capacity. The gap of a failover is a missed target |
| All groups stall at once | Bug, fixed | A steady load caused no change (simulated), but a sale lost its relief: [stall-undoes-relief](../bugs/scheduler/stall-undoes-relief.md) |
| Three leaders slow down after a cut | Not reproduced | Three suspected costs are gone: [io-path](io-path.md) |
| A group slows under a steady load | Fixed | [sale-slowed-group-relieved-late](../bugs/scheduler/sale-slowed-group-relieved-late.md) |
| One sale during a move, and two ramps of transactions, failed operations | Not reproduced | Old builds, and no cause. That ramp fails none in the simulator; neither was run again on real processes |
| Spread seats, floods, colocation, harmful moves, idempotent counters, anchors | Listed | Each has its row |
| Hundreds of hot routes, or costly handoffs | Bug | `large-flood-of-routes-stays-overloaded`: [many-small-hot-routes-relieved-late](../bugs/scheduler/many-small-hot-routes-relieved-late.md) |
| A full link | Bug | [full-link-is-noticed-late](../bugs/scheduler/full-link-is-noticed-late.md) |
| Bursts; skips of a crashed leader | Listed | `bursts-cause-repeated-changes`, `catalog-crash-loses-uncommitted-skips` |
| A delay after a step | Fixed | [delay-after-step-causes-split](../bugs/scheduler/delay-after-step-causes-split.md). One that begins with the step equals an overload |
| A drain is accepted in a pause of over 5 s, or waits for a load that has risen | Limit | The later load is unknown, and the drain can be cancelled |
| No cut at the route limit; no move with over 4 MiB of extensions | Limit | Bounds of a group's routes and of an entry. Splits may be delayed |
| Handovers on equal, saturated links | Bug | `saturated-links-cause-handovers`: [saturated-link-counts-as-distance](../bugs/replication/saturated-link-counts-as-distance.md) |

## Refusals

| Case | Verdict | Why, or where |
| --- | --- | --- |
| The time limit of go-redis ends a pipeline or a `FullDuplex` stream | Limit | Equal to a client that is about to resend. Recognizing the resend [failed other calls](../bugs/redis/resend-recognition-fails-other-calls.md) |
| An equal pipeline gets `UNKNOWN` | Gone | That recognition is removed |
| A slow or huge pipeline applies in part | Limit | The same time limit, and 64 MiB |
| A shutdown refuses the rest of a go-redis pipeline | Limit | Nothing marks its end, and a close causes a resend |
| Late replies of a long pipeline | Listed | `redis-large-pipeline-exceeds-timeout` |
| A large command delays others | Listed | `large-read-pauses-other-keys`. Large reads take no locks now. Those of a `DEL` are a bound of its atomicity |
| A later script on a stalled group fails earlier ones | Bug | `stalled-script-fails-earlier-ones`: [redis-later-stalled-script-fails-earlier](../bugs/scripts/redis-later-stalled-script-fails-earlier.md) |
| A write behind 32 MiB of stalled replies; a source that short memory drops | Limit | Bounds of memory |
| A slow script with `TIME` runs twice | Limit | Bound: both runs within `--timeout` |
| A low disk refuses pipelined reads | Fixed | [low-disk-refuses-pipelined-reads](../bugs/redis/low-disk-refuses-pipelined-reads.md) |
| A raise of the retention, and an outage | Listed | `outage-refuses-within-retention` |
| A first attempt within 17 s of a raise or a restore | Bug | [raised-retention-refuses-early](../bugs/idempotency/raised-retention-refuses-early.md) |
| A caller's clock is a retention behind | Limit | Equal to a repeat after the retention |
| The placeholder of an abandoned restore | Limit | The record is only in the backup, so "unknown" is the only true answer |
| An expired result | Limit | Bounds of the session table |
| A starved gate | Fixed | `TestAGateThatOthersHaveStarvedOpensWithinASecondOfTheirBurst` |
| Slow bulk reads after an overload | Listed | `bulk-reads-recover-slowly` |
| A thousand TLS handshakes at once | Limit | Bound of one core; a missed target |
| Handovers after a host's stall | Fixed | [host-stalls-cause-handovers](../bugs/replication/host-stalls-cause-handovers.md) |
| A client of one group that is down leaves its gateway | Limit | Equal to a gateway that is cut off; leaving is how it finds out |
| Slow senders delay large writes | Bug, fixed | [stress-cut-off-host-blocks-large-writes](../bugs/transactions/stress-cut-off-host-blocks-large-writes.md) |
| A disk fills before a pin or old events give way | Limit | Bound: a measurement each 500 ms, and one checkpoint |
| Clients of 0.2.0 beside a feed; feeds in memory; slow subscribers | Limit | An upgrade step, and bounds of memory |
| No backup under load over a round trip of 100 ms, or on a low disk | Limit | Bounds: writes pause for at most 100 ms, and have priority for the space |
