# Journal

Each file records one decision, measurement or bug as it was understood then: the problem, every option with its
figures, and the wrong guesses. The [manual](../docs/README.md) describes the product as it is now, and lists the
[open bugs](../README.md#known-issues).

`go test ./internal/testing/lint -rewrite-index` generates this index from the files' titles.

## design

- [admission](design/admission.md): Admission under overload
- [archive](design/archive.md): Archive, point-in-time restore and standby
- [background-work](design/background-work.md): Background work beside a busy core
- [backup](design/backup.md): A backup that is one instant
- [blind-puts](design/blind-puts.md): Whether a blind put waits for its interval's import
- [bulk-calls](design/bulk-calls.md): Bulk calls in the coordinator
- [cache-and-checkpoints](design/cache-and-checkpoints.md): The store's cache and checkpoints
- [capacity](design/capacity.md): Measuring a group's capacity
- [carried-forgets](design/carried-forgets.md): Forgets that ride on commits
- [catalog-lineage](design/catalog-lineage.md): The lineage of the catalog's versions
- [catalog](design/catalog.md): The catalog: history, directives and bootstrap
- [client-connections](design/client-connections.md): Serving many small clients on one core
- [client-flow-control](design/client-flow-control.md): Batching, overload and leader search in the client
- [clock-after-reboot](design/clock-after-reboot.md): The time after a reboot of everything
- [clocks](design/clocks.md): The time that expires keys
- [cold-reads](design/cold-reads.md): Reads that miss the cache
- [cold-relief](design/cold-relief.md): Relief of a sale on cold keys
- [compaction-backlog](design/compaction-backlog.md): Throttling by the backlog of compaction, and read-ahead of hot tables only
- [connections](design/connections.md): Connection limits
- [coordinator](design/coordinator.md): The transaction coordinator
- [dashboard](design/dashboard.md): A dashboard that does not hide an overload
- [defaults](design/defaults.md): Defaults that leak nothing, and nodes that stay out
- [deferred-merges](design/deferred-merges.md): A leader's capacity on one core, and merges during an overload
- [demotion](design/demotion.md): Serving from two good replicas
- [detours](design/detours.md): Partial partitions between clients, gateways and leaders
- [dropping-release-0.1.0](design/dropping-release-0.1.0.md): Dropping release 0.1.0
- [engine-boundary](design/engine-boundary.md): One mutation path, one table of namespaces, and the engine's boundary
- [engine](design/engine.md): The client engine under overload, and with many routes
- [evidence](design/evidence.md): Evidence: samplers, sketches and terms
- [expiry](design/expiry.md): Removal of expired keys
- [failover](design/failover.md): Failover: elections without Raft's timer
- [failure-detection](design/failure-detection.md): Detecting a silent leader from its traffic
- [fan-in](design/fan-in.md): Fewer frames on 200 groups
- [fault-tests](design/fault-tests.md): Deterministic fault tests of whole clusters
- [feeds](design/feeds.md): Feeds
- [filters](design/filters.md): Filters that fit the memory
- [first-attempt-time](design/first-attempt-time.md): The time of a first attempt
- [follower-reads](design/follower-reads.md): Leader-only against follower reads
- [forced-catalog](design/forced-catalog.md): What a forced catalog may do
- [forced-recovery](design/forced-recovery.md): Forced recovery: seal, plan, install
- [forwarded-calls](design/forwarded-calls.md): Calls around a link that is down
- [gateway-memory](design/gateway-memory.md): One memory budget for a gateway
- [gateway](design/gateway.md): Connections of the Redis gateway
- [handoff](design/handoff.md): Handoff: ownership first, data on demand
- [handshake-cost](design/handshake-cost.md): The cost of a TLS handshake
- [harmful-splits](design/harmful-splits.md): A split must not make a sale worse
- [history-checking](design/history-checking.md): Checking histories at millions of operations a second
- [io-path](design/io-path.md): One I/O path, tuned with TLS
- [large-reads](design/large-reads.md): Large reads without locks
- [large-route-tables](design/large-route-tables.md): An engine's work for 50,000 routes
- [leader-progress](design/leader-progress.md): Judging a leader by its progress
- [leaders-on-stolen-cores](design/leaders-on-stolen-cores.md): Leaders on machines that stall
- [limits-and-bugs-of-access](design/limits-and-bugs-of-access.md): Limits and bugs of access control
- [limits-and-bugs-of-answers](design/limits-and-bugs-of-answers.md): Limits and bugs: losses, duplicates and wrong answers
- [limits-and-bugs-of-availability](design/limits-and-bugs-of-availability.md): Limits and bugs of availability
- [loans](design/loans.md): Loans: transactions that share hot keys
- [log-format](design/log-format.md): The Raft log's format
- [lone-gets](design/lone-gets.md): Unpipelined GETs
- [merge-cost](design/merge-cost.md): Merges with an own table writer, past the page cache
- [merged-reads](design/merged-reads.md): Merged reads
- [mixed-builds](design/mixed-builds.md): Testing the upgrade from release 0.1.0
- [moves-by-files](design/moves-by-files.md): Moves by files, as attachments of log entries
- [named-users](design/named-users.md): Named users
- [new-keys](design/new-keys.md): Writes of new keys
- [old-copies](design/old-copies.md): Old copies of a replaced member
- [on-sale-day](design/on-sale-day.md): The on-sale day
- [operation-fields](design/operation-fields.md): Real fields and opcodes over the old encoding
- [overlapped-reads](design/overlapped-reads.md): Overlapped disk reads, and a capacity that sees the disk
- [overload-fairness](design/overload-fairness.md): Starved clients under overload
- [overload-order](design/overload-order.md): An overload that ends with its cause
- [parallel-backup](design/parallel-backup.md): Backups, restores and imports at the speed of the nodes
- [pipeline-dependencies](design/pipeline-dependencies.md): Pipelines whose commands depend on each other
- [placement](design/placement.md): Placing replicas and leaders
- [policy](design/policy.md): The scheduling policy
- [read-ahead-threshold](design/read-ahead-threshold.md): When a table is worth reading ahead
- [rebuild-by-files](design/rebuild-by-files.md): A rebuild copies table files, from a follower, at the pace of the clients
- [reclamation](design/reclamation.md): Files that follow the live data
- [recovery](design/recovery.md): Recovery: every start is suspect
- [redirect-size](design/redirect-size.md): The size of a redirect
- [redis-resends](design/redis-resends.md): Redis clients must not resend
- [relay](design/relay.md): Go clients behind gateways
- [relief](design/relief.md): A shorter handoff
- [restart](design/restart.md): A restart loads all indexes first, and replays few reads
- [resumed-import](design/resumed-import.md): A resumed import keeps later writes
- [round-pacing](design/round-pacing.md): Pacing a leader's rounds
- [scan-cache](design/scan-cache.md): Scans among changing holds
- [script-checkouts](design/script-checkouts.md): Checkout scripts beside transactions
- [script-counters](design/script-counters.md): Checkout scripts without a run at the leader
- [script-overload](design/script-overload.md): Scripts and departed clients under overload
- [script-time](design/script-time.md): The time of a script that writes
- [scripts-at-the-leader](design/scripts-at-the-leader.md): Scripts at the leader
- [scripts](design/scripts.md): Redis scripts and transactions
- [scrub](design/scrub.md): Scrub and comparison of replicas
- [sessions](design/sessions.md): Deduplication of writes
- [shared-records](design/shared-records.md): A leader shares the records that it has read (removed)
- [slow-links](design/slow-links.md): Groups whose replicas are far apart
- [slow-start](design/slow-start.md): A slow start for the engines of many gateways
- [span-deletion](design/span-deletion.md): Deleting a prefix with one write for each route
- [span-fetches](design/span-fetches.md): Span fetches: the targets of a wide split share one source
- [store-formats](design/store-formats.md): The store's formats, and damage that passed unnoticed
- [superseded-handoffs](design/superseded-handoffs.md): Cutting a route while it moves
- [sweep-pace](design/sweep-pace.md): A sweep's pace follows the spare capacity
- [tail-latency](design/tail-latency.md): Tail latency with 18 nodes on one disk
- [test-scheduling](design/test-scheduling.md): Scheduling the tests on one machine
- [tiered-compaction](design/tiered-compaction.md): One compactor with tiers and a sweep, instead of Pebble's levels
- [transaction-checking](design/transaction-checking.md): Checking transactions
- [transaction-gates](design/transaction-gates.md): Gates for work of several rounds
- [transactions](design/transactions.md): Transactions on storage nodes
- [transport](design/transport.md): Transport: framed TCP for data and control
- [uneven-machines](design/uneven-machines.md): Relief on hundreds of uneven machines
- [wire-format](design/wire-format.md): Version 2 of the wire format

## measurements

- [baseline](measurements/baseline.md): Baseline
- [checkouts-on-one-core](measurements/checkouts-on-one-core.md): Checkouts on one stock whose leader has one core
- [cold-sale](measurements/cold-sale.md): A sale on cold keys
- [control-plane-scale](measurements/control-plane-scale.md): The control plane at 1,000 groups
- [copies-and-reads](measurements/copies-and-reads.md): Copies by files, merged reads and paced rounds on a quiet machine
- [cores](measurements/cores.md): One group on four cores
- [correctness-fixes](measurements/correctness-fixes.md): What the fixes for release 0.3.0 cost and gained
- [data-size](measurements/data-size.md): A group with far more data than memory
- [earlier-figures](measurements/earlier-figures.md): Figures that the manual had before release 0.3.0
- [feeds](measurements/feeds.md): Feeds
- [first-figures](measurements/first-figures.md): The figures of commit 20e7920
- [fleet-on-sale-day](measurements/fleet-on-sale-day.md): The on-sale day on 200 groups: where the time goes
- [fleet-release](measurements/fleet-release.md): The release run on 200 groups
- [fleet-sale-speed](measurements/fleet-sale-speed.md): The on-sale day on 200 groups after the fixes of its collapse
- [fleet](measurements/fleet.md): What broke with 2,000 clients and 50,000 routes
- [gateway-cost](measurements/gateway-cost.md): What a gateway's CPU goes to
- [manual-trial](measurements/manual-trial.md): A trial of the manual for 0.3.0
- [move-cost](measurements/move-cost.md): Moves that made an overload worse
- [open-bug-searches](measurements/open-bug-searches.md): Seeded searches for the open bugs that had no test
- [promise-check](measurements/promise-check.md): An independent check of the guarantees
- [quiet-comparison](measurements/quiet-comparison.md): Loans, scripts, feeds and the tiered engine on a quiet machine
- [release-run](measurements/release-run.md): The run for release 0.1.0
- [sale-figures](measurements/sale-figures.md): The sales of commit 99011d9
- [scheduler-cost](measurements/scheduler-cost.md): What the sampler and the scheduler cost
- [second-figures](measurements/second-figures.md): The figures of commit 900638e
- [sixty-gigabytes](measurements/sixty-gigabytes.md): One store of 60 GB, and the remaining gaps of large data
- [speed-changes-on-one-machine](measurements/speed-changes-on-one-machine.md): The changes for the sale's speed, on one machine
- [step-trace](measurements/step-trace.md): The bad runs of a step
- [step](measurements/step.md): The first second of a step
- [storm](measurements/storm.md): A storm on 200 groups
- [sustained-large-data](measurements/sustained-large-data.md): Sustained load on large data, and scaling with its size
- [sustained-load](measurements/sustained-load.md): The store under sustained load
- [third-release](measurements/third-release.md): The runs for release 0.3.0

## bugs/backup

- [abandon-bound-lags](bugs/backup/abandon-bound-lags.md): The retention bound of an abandon took effect late
- [abandon-keeps-records-of-absent-keys](bugs/backup/abandon-keeps-records-of-absent-keys.md): An abandoned restore kept the idempotency records of keys that it had not written
- [abandoned-restore-lacks-records](bugs/backup/abandoned-restore-lacks-records.md): A repeat applied again after an abandoned restore
- [abandoned-restore-writes-records](bugs/backup/abandoned-restore-writes-records.md): An abandoned restore still stored idempotency records
- [archive-documents-lack-checksum](bugs/backup/archive-documents-lack-checksum.md): A flipped bit in an archive's JSON restored a wrong state
- [backup-after-abandon-applies-twice](bugs/backup/backup-after-abandon-applies-twice.md): A backup omitted the retention bound of an abandoned restore
- [backup-copies-unconfirmed-span](bugs/backup/backup-copies-unconfirmed-span.md): A backup took the old copy of a force-recovered source
- [backup-damaged-pin-gives-old-data](bugs/backup/backup-damaged-pin-gives-old-data.md): A damaged pin gave a backup old values
- [backup-earlier-restore-overwrites-after-resume](bugs/backup/backup-earlier-restore-overwrites-after-resume.md): A suspended restore overwrote acknowledged writes after its resumption
- [backup-fails-after-address-change](bugs/backup/backup-fails-after-address-change.md): A backup failed when replicas restarted at new addresses
- [backup-far-expiry-breaks-json](bugs/backup/backup-far-expiry-breaks-json.md): An expiry after the year 9999 broke JSON output
- [backup-ignores-released-copy](bugs/backup/backup-ignores-released-copy.md): A backup took a forced group's old copy of a range that was moving back
- [backup-import-late-puts-win](bugs/backup/backup-import-late-puts-win.md): Late puts of an interrupted import overwrote the finished one
- [backup-of-unfinished-restore](bugs/backup/backup-of-unfinished-restore.md): A backup of an unfinished restore looked complete
- [backup-omits-target-outage](bugs/backup/backup-omits-target-outage.md): A backup during a stalled move lost live idempotency records
- [backup-overwrites-fill-disk](bugs/backup/backup-overwrites-fill-disk.md): Overwritten values were never reclaimed, and filled a disk for good
- [backup-pin-fails-writes-on-low-disk](bugs/backup/backup-pin-fails-writes-on-low-disk.md): A backup's pin made writes fail before it was dropped
- [backup-restart-recreates-released-pin](bugs/backup/backup-restart-recreates-released-pin.md): A restarted leader created a pin of a finished backup
- [backup-restore-refuses-new-idempotent-writes](bugs/backup/backup-restore-refuses-new-idempotent-writes.md): After a restore, new writes got ErrRetentionExceeded
- [backup-restore-returns-with-lowered-retention](bugs/backup/backup-restore-returns-with-lowered-retention.md): A restore returned before the groups had their retention back
- [backup-two-backups-one-directory](bugs/backup/backup-two-backups-one-directory.md): Two backups into one directory both reported success
- [damaged-segment-blocks-promotion](bugs/backup/damaged-segment-blocks-promotion.md): One damaged segment leaves a standby read-only for good
- [import-accepts-repeated-expiry](bugs/backup/import-accepts-repeated-expiry.md): An import accepted a line with two expiry times
- [import-changes-its-job](bugs/backup/import-changes-its-job.md): After a fencing error, an import fenced no earlier run
- [import-epoch-follows-cluster-time](bugs/backup/import-epoch-follows-cluster-time.md): After `clock accept` set the time back, an import fenced no earlier run
- [import-epoch-follows-host-clock](bugs/backup/import-epoch-follows-host-clock.md): After the host's clock stepped back, an import fenced no earlier run
- [import-fence-follows-inode](bugs/backup/import-fence-follows-inode.md): An import did not fence an earlier run at the same path
- [import-keeps-scan-escapes](bugs/backup/import-keeps-scan-escapes.md): An edited record of a scan was imported with its escapes
- [import-keeps-skipped-values](bugs/backup/import-keeps-skipped-values.md): `import --if-absent` kept the values that it skipped in memory
- [import-removes-progress-without-its-lock](bugs/backup/import-removes-progress-without-its-lock.md): An import removed the progress file of another run
- [import-rewritten-file-reports-success](bugs/backup/import-rewritten-file-reports-success.md): An import succeeded although its file had been rewritten
- [import-saves-progress-without-its-lock](bugs/backup/import-saves-progress-without-its-lock.md): An import saved its progress in a replaced directory
- [import-unbalances-prepared-range](bugs/backup/import-unbalances-prepared-range.md): An import into a prepared range gave one group up to three quarters of it
- [import-unlocked-during-validation](bugs/backup/import-unlocked-during-validation.md): An import that was suspended during its validation overwrote a later run's keys
- [outvoted-pin-served-after-restart](bugs/backup/outvoted-pin-served-after-restart.md): An outvoted replica served again after a restart
- [outvoted-replica-serves-pins](bugs/backup/outvoted-replica-serves-pins.md): An outvoted replica served its wrong data to a backup
- [placeholder-large-del-reports-conflict](bugs/backup/placeholder-large-del-reports-conflict.md): The repeat of a large `DEL` took a placeholder for a lock conflict
- [prefix-restore-skips-expiring-keys](bugs/backup/prefix-restore-skips-expiring-keys.md): `restore --prefix` left keys absent that expired during the command
- [prefix-restore-undoes-delete](bugs/backup/prefix-restore-undoes-delete.md): A slow restore of a prefix undoes a delete that came over 30 s before the key's expiry
- [previous-release-misses-loans](bugs/backup/previous-release-misses-loans.md): The backup command of release 0.2.0 missed part of a transaction on hot keys
- [restore-hangs-on-many-idempotency-records](bugs/backup/restore-hangs-on-many-idempotency-records.md): A restore never finished if a part had over 5 MiB of idempotency records
- [restore-keeps-foreign-idempotency-records](bugs/backup/restore-keeps-foreign-idempotency-records.md): A restore kept idempotency records that were not the backup's
- [restore-late-bounds](bugs/backup/restore-late-bounds.md): A suspended restore shortened the retention after its resumption had finished
- [restore-misses-late-finish](bugs/backup/restore-misses-late-finish.md): After a step back of the time, `restore --at` could print a time after a write that it lacked
- [restore-rate-omits-idempotency-records](bugs/backup/restore-rate-omits-idempotency-records.md): A restore wrote idempotency records without its rate limit
- [restore-refuses-early-first-attempts](bugs/backup/restore-refuses-early-first-attempts.md): A restored cluster refuses some repeats within its own retention
- [resume-restarts-abandoned-restore](bugs/backup/resume-restarts-abandoned-restore.md): A resumed run started a new restore after an abandon
- [resumed-import-recreates-deleted-key](bugs/backup/resumed-import-recreates-deleted-key.md): A resumed import recreated a key that a client had deleted
- [review-backup-misses-lowered-retention](bugs/backup/review-backup-misses-lowered-retention.md): A backup missed a retention that was lowered before its instant
- [review-drain-fails-backup](bugs/backup/review-drain-fails-backup.md): A drain or a replacement made a running backup fail
- [review-resumed-restore-keeps-low-retention](bugs/backup/review-resumed-restore-keeps-low-retention.md): A resumed restore left the retention lowered
- [slow-import-stops-after-stall](bugs/backup/slow-import-stops-after-stall.md): A rate-limited import stopped after a stall that exceeded the retention
- [standby-misses-forced-recovery](bugs/backup/standby-misses-forced-recovery.md): A standby was promoted without archived writes after a forced recovery
- [unfinished-restore-refuses-backups](bugs/backup/unfinished-restore-refuses-backups.md): An unfinished restore refused every backup for good

## bugs/clients

- [aggregator-drops-write-results](bugs/clients/aggregator-drops-write-results.md): An aggregator dropped the results of writes, so GETDEL lost values
- [aggregator-exceeds-memory](bugs/clients/aggregator-exceeds-memory.md): A stalled gateway took its aggregator beyond its memory
- [client-failed-calls-retained](bugs/clients/client-failed-calls-retained.md): Failed calls stayed in memory during an outage
- [client-foreign-gateway](bugs/clients/client-foreign-gateway.md): A client wrote to another cluster's gateway
- [client-gateway-backlog](bugs/clients/client-gateway-backlog.md): One range's backlog delayed all calls through a gateway
- [client-gateway-crash-large-reads](bugs/clients/client-gateway-crash-large-reads.md): A gateway panicked when a node closed during large reads
- [client-gateway-cut-off](bugs/clients/client-gateway-cut-off.md): Clients never left a gateway that was cut off
- [client-gateway-fails-burst](bugs/clients/client-gateway-fails-burst.md): A gateway failed a burst at once
- [client-gateway-pause-without-catalog](bugs/clients/client-gateway-pause-without-catalog.md): Without the catalog, a short pause of a gateway failed calls
- [client-gateway-pending-bytes](bugs/clients/client-gateway-pending-bytes.md): Through a gateway, `MaxPendingBytes` refused calls of every range
- [client-idle-client](bugs/clients/client-idle-client.md): An idle client of a gateway lost a replaced catalog
- [client-loses-all-addresses](bugs/clients/client-loses-all-addresses.md): A client loses a cluster whose addresses all change at once
- [client-no-gateway-after-replacement](bugs/clients/client-no-gateway-after-replacement.md): Clients found no gateway after the catalog was replaced
- [client-paused-gateway-duplicate](bugs/clients/client-paused-gateway-duplicate.md): A repeat applied twice after it had waited in a socket
- [client-rebuilt-cluster](bugs/clients/client-rebuilt-cluster.md): Running clients adopted a new cluster at the same addresses
- [client-slow-link](bugs/clients/client-slow-link.md): A frame that took over 2 s never arrived
- [client-stale-catalog-node](bugs/clients/client-stale-catalog-node.md): Clients kept asking a stale catalog node
- [client-timeout-overflow](bugs/clients/client-timeout-overflow.md): The longest timeout expired at once
- [core-gateway-exit-exceeds-10-s](bugs/clients/core-gateway-exit-exceeds-10-s.md): A gateway without an open transaction took 12 s to exit
- [detour-end-drops-results](bugs/clients/detour-end-drops-results.md): The end of a detour dropped the large results of its writes
- [group-outage-drops-loopback-gateway](bugs/clients/group-outage-drops-loopback-gateway.md): One group's outage made clients abandon a healthy gateway on loopback
- [lost-replies-lose-write-results](bugs/clients/lost-replies-lose-write-results.md): A gateway without memory, or a connection that ended, lost the values of applied writes
- [paused-client-discards-results](bugs/clients/paused-client-discards-results.md): A client that had been paused discarded the results of its writes
- [reports-first-nameserver-down](bugs/clients/reports-first-nameserver-down.md): One silent name server prevented every new connection
- [retained-detour-hides-isolation](bugs/clients/retained-detour-hides-isolation.md): A retained detour hid that a gateway was cut off
- [slow-write-takes-detour](bugs/clients/slow-write-takes-detour.md): A slow write was sent three times
- [steady-tls-sender-is-stalled](bugs/clients/steady-tls-sender-is-stalled.md): A steady sender of a large frame was closed as stalled
- [unread-results-block-other-clients](bugs/clients/unread-results-block-other-clients.md): A slow client of a gateway fails the other clients' writes with `ReturnPrevious`
- [waiting-write-delays-its-route](bugs/clients/waiting-write-delays-its-route.md): A write that waited for stalled receivers delayed all operations of its route
- [write-results-have-no-flow-control](bugs/clients/write-results-have-no-flow-control.md): A receiver that stalled lost the large results of its writes

## bugs/feeds

- [abandoned-polls-refuse-readers](bugs/feeds/abandoned-polls-refuse-readers.md): The long polls of ended `FEED.READ`s could make a replica refuse all readers
- [auth-ends-subscriptions](bugs/feeds/auth-ends-subscriptions.md): `AUTH` as another user ended a connection's subscriptions without notice
- [blocked-read-closes-subscriber](bugs/feeds/blocked-read-closes-subscriber.md): A RESP3 subscriber got no message during its own `FEED.READ BLOCK`
- [cached-locations-are-stale](bugs/feeds/cached-locations-are-stale.md): A gateway's own locations lacked a group, or named a removed feed
- [cursor-expires-in-short-outage](bugs/feeds/cursor-expires-in-short-outage.md): A cursor expired although a replica had its events
- [events-displace-backup-pin](bugs/feeds/events-displace-backup-pin.md): A replica drops a backup's pin while it still has events to delete
- [events-give-way-too-late](bugs/feeds/events-give-way-too-late.md): A low disk refused writes while it held old events
- [expired-put-becomes-delete](bugs/feeds/expired-put-becomes-delete.md): A feed had a delete in place of a put whose commit outlasted its TTL
- [feed-events-block-rebuild](bugs/feeds/feed-events-block-rebuild.md): A replica is never rebuilt if its disk holds the keys but not the leader's events
- [first-feed-omits-merged-writes](bugs/feeds/first-feed-omits-merged-writes.md): The first feed after an upgrade omitted the merged writes of a gateway without the catalog
- [future-cursor-stops-gateway](bugs/feeds/future-cursor-stops-gateway.md): A cursor from the future stopped a gateway
- [gateway-learns-version-late](bugs/feeds/gateway-learns-version-late.md): A gateway omitted merged writes for up to 10 s after the step to cluster version 5
- [join-during-mass-expiry](bugs/feeds/join-during-mass-expiry.md): A subscriber that joined a mirror during a mass expiry took the gateway beyond its memory
- [large-mirror-exceeds-budget](bugs/feeds/large-mirror-exceeds-budget.md): A large mirror took a gateway to twice its memory, and stopped its other subscribers
- [large-transaction-stalls-gateway-watch](bugs/feeds/large-transaction-stalls-gateway-watch.md): A watch through a gateway stops at a transaction whose events exceed 5 MiB
- [late-finish-becomes-delete](bugs/feeds/late-finish-becomes-delete.md): A late finish turned a put into a delete
- [later-mirror-snapshot-is-stale](bugs/feeds/later-mirror-snapshot-is-stale.md): The snapshot of a shared mirror lacked acknowledged writes, or held half a transaction
- [leader-learns-version-late](bugs/feeds/leader-learns-version-late.md): A leader omitted merged writes after the step to cluster version 5
- [lock-stops-mirror-expiries](bugs/feeds/lock-stops-mirror-expiries.md): One lock kept a mirror from reporting the expiries of all keys of its group
- [long-patterns-delay-others](bugs/feeds/long-patterns-delay-others.md): Thousands of patterns with one literal prefix delayed other channels, if they contained long IDs
- [lost-messages-drop-watch](bugs/feeds/lost-messages-drop-watch.md): A subscriber that was closed for lost messages dropped its `WATCH`
- [many-routes-prevent-subscribe](bugs/feeds/many-routes-prevent-subscribe.md): With many routes, a first subscription times out on every attempt
- [merged-writes-have-no-events](bugs/feeds/merged-writes-have-no-events.md): A feed omitted the writes of transactions that shared a commit
- [mirror-snapshot-has-half-a-hold](bugs/feeds/mirror-snapshot-has-half-a-hold.md): The snapshot of a shared mirror has half of a hold that expires
- [outage-backlog-stops-feed-read](bugs/feeds/outage-backlog-stops-feed-read.md): `FEED.READ` never passes the writes of an outage with an undecided transaction
- [outbox-feed-tables-never-merge](bugs/feeds/outbox-feed-tables-never-merge.md): A retained feed whose keys are deleted soon gains a table at every checkpoint
- [patterns-delay-other-subscribers](bugs/feeds/patterns-delay-other-subscribers.md): The patterns of one subscriber delayed all messages of its gateway
- [pipelined-publishes-are-slow](bugs/feeds/pipelined-publishes-are-slow.md): Pipelined messages of one channel take a commit for every eight
- [pipelined-subscribes-take-5-ms-each](bugs/feeds/pipelined-subscribes-take-5-ms-each.md): A connection subscribes to at most 200 channels a second, if each has its own SUBSCRIBE
- [present-precedes-transaction](bugs/feeds/present-precedes-transaction.md): The present of a feed could precede an acknowledged transaction
- [publish-acknowledges-failures](bugs/feeds/publish-acknowledges-failures.md): `PUBLISH` acknowledged messages that had failed
- [publish-serializes-its-connection](bugs/feeds/publish-serializes-its-connection.md): A connection that mixes PUBLISH with other commands runs one for each round trip
- [pubsub-omits-gateways](bugs/feeds/pubsub-omits-gateways.md): `PUBSUB` omitted the channels of another gateway, and one pattern stopped all messages
- [quiet-prefix-never-catches-up](bugs/feeds/quiet-prefix-never-catches-up.md): `FEED.READ` of a quiet prefix never advances behind a long backlog
- [rebuild-copies-fewest-events](bugs/feeds/rebuild-copies-fewest-events.md): A rebuild copies the events of a follower that has deleted some, although the leader has all
- [record-snapshot-size-omits-events](bugs/feeds/record-snapshot-size-omits-events.md): Below cluster version 5, a leader reports a snapshot's size without its events
- [resubscription-ends-silently](bugs/feeds/resubscription-ends-silently.md): A subscriber that reconnected while its group was down never got another message
- [resubscription-gets-nofeed](bugs/feeds/resubscription-gets-nofeed.md): A subscriber that reached another gateway while its feed was replaced got no further message
- [snapshot-holds-deleted-events](bugs/feeds/snapshot-holds-deleted-events.md): A snapshot keeps the files of deleted events, so its sender drops all events and frees nothing
- [snapshot-holds-merged-events](bugs/feeds/snapshot-holds-merged-events.md): A snapshot keeps the files of deleted events if they belong to several feeds
- [snapshot-keeps-expired-hold](bugs/feeds/snapshot-keeps-expired-hold.md): A snapshot has an expired hold beside the sale that followed it
- [snapshots-exceed-gateway-budget](bugs/feeds/snapshots-exceed-gateway-budget.md): Mirrors took a gateway to five times its memory
- [subscribe-needs-catalog](bugs/feeds/subscribe-needs-catalog.md): While the catalog is down, a gateway without subscribers refuses `SUBSCRIBE`
- [unsubscribe-drops-messages](bugs/feeds/unsubscribe-drops-messages.md): `UNSUBSCRIBE` discarded messages that had been acknowledged
- [unsubscribe-hides-lost-messages](bugs/feeds/unsubscribe-hides-lost-messages.md): The end of a subscription was confirmed after lost messages

## bugs/forced-recovery

- [abandoned-log-takes-members](bugs/forced-recovery/abandoned-log-takes-members.md): The abandoned log of a forced group took its new members
- [backup-omits-unlisted-group](bugs/forced-recovery/backup-omits-unlisted-group.md): A backup is stale after the catalog and the source have lost a move to a new group
- [consensus-force-recover-new-address](bugs/forced-recovery/consensus-force-recover-new-address.md): consensus-force-recover-new-address
- [consensus-force-recover-unknown-member](bugs/forced-recovery/consensus-force-recover-unknown-member.md): consensus-force-recover-unknown-member
- [consensus-forced-catalog-deadlock](bugs/forced-recovery/consensus-forced-catalog-deadlock.md): consensus-forced-catalog-deadlock
- [dead-empty-group-blocks-upgrade](bugs/forced-recovery/dead-empty-group-blocks-upgrade.md): Under a forced catalog, a dead group without routes blocks the upgrade (open)
- [drain-after-reissued-version](bugs/forced-recovery/drain-after-reissued-version.md): A drain erased a range whose version a forced catalog had issued again
- [drain-before-step-erases-range](bugs/forced-recovery/drain-before-step-erases-range.md): Before the step to version 3, a drain erased a range that a forced catalog had lost
- [drain-in-progress-continues](bugs/forced-recovery/drain-in-progress-continues.md): A drain in progress continues under a forced catalog below version 3 (open)
- [drain-of-creating-group-erases-data](bugs/forced-recovery/drain-of-creating-group-erases-data.md): A drain erased a group whose activation a forced catalog had lost
- [first-route-goes-to-empty-group](bugs/forced-recovery/first-route-goes-to-empty-group.md): A forced catalog that has lost the first route gives all keys to an empty group
- [force-catalog-of-other-cluster](bugs/forced-recovery/force-catalog-of-other-cluster.md): `node force-recover catalog` forced the catalog of another cluster
- [force-keeps-stored-member-list](bugs/forced-recovery/force-keeps-stored-member-list.md): A stored list of members outlived a force
- [force-recover-wrong-group](bugs/forced-recovery/force-recover-wrong-group.md): `node force-recover` forced another group than the named one
- [force-selects-older-log](bugs/forced-recovery/force-selects-older-log.md): `node force-recover` continued an older log than a running replica had
- [forced-anchor-rolls-back-lent-key](bugs/forced-recovery/forced-anchor-rolls-back-lent-key.md): A forced recovery of an anchor's group rolled back a lent key on a healthy group
- [forced-catalog-before-step](bugs/forced-recovery/forced-catalog-before-step.md): A catalog that was force-recovered from before the upgrade had no guards
- [forced-catalog-notices-late](bugs/forced-recovery/forced-catalog-notices-late.md): A force-recovered catalog answered before it had noticed the recovery
- [forced-catalog-reopens-restore](bugs/forced-recovery/forced-catalog-reopens-restore.md): A force-recovered catalog reopened a finished restore
- [forced-catalog-strands-spare](bugs/forced-recovery/forced-catalog-strands-spare.md): A spare stayed unusable after a forced recovery of the catalog
- [forced-group-handoff-never-ends](bugs/forced-recovery/forced-group-handoff-never-ends.md): After a forced recovery, a handoff never ended, or lost a healthy group's data
- [forced-replacement-miscounts-dead-spare](bugs/forced-recovery/forced-replacement-miscounts-dead-spare.md): After a forced recovery, a replacement with a dead spare succeeded, and that of the spare never ended
- [forced-replacements-wait-for-each-other](bugs/forced-recovery/forced-replacements-wait-for-each-other.md): forced-replacements-wait-for-each-other
- [forced-source-cancels-acquired-move](bugs/forced-recovery/forced-source-cancels-acquired-move.md): A force-recovered source cancelled a move that its target had acquired
- [forced-source-releases-cancelled-move](bugs/forced-recovery/forced-source-releases-cancelled-move.md): A force-recovered source released a move that it had cancelled
- [forced-source-serves-old-copy](bugs/forced-recovery/forced-source-serves-old-copy.md): A force-recovered source served its old copy, and could still cancel an acquired move
- [growing-catalog-promotes-dead-member](bugs/forced-recovery/growing-catalog-promotes-dead-member.md): A growing catalog of five gave a dead member its vote back
- [install-exceeds-log-entry](bugs/forced-recovery/install-exceeds-log-entry.md): A recovery never ended if an old copy had many owners
- [operator-forced-catalog-lost-drain](bugs/forced-recovery/operator-forced-catalog-lost-drain.md): operator-forced-catalog-lost-drain
- [operator-forced-catalog-settings-ignored](bugs/forced-recovery/operator-forced-catalog-settings-ignored.md): operator-forced-catalog-settings-ignored
- [operator-forced-group-loses-ownership](bugs/forced-recovery/operator-forced-group-loses-ownership.md): operator-forced-group-loses-ownership
- [preview-reports-false-conflict](bugs/forced-recovery/preview-reports-false-conflict.md): A recovery asked for `--prefer-group` during an ordinary move
- [recovery-adopts-erased-member](bugs/forced-recovery/recovery-adopts-erased-member.md): A recovery adopts a member that has erased its replica
- [recovery-forced-catalog-and-group-no-backup](bugs/forced-recovery/recovery-forced-catalog-and-group-no-backup.md): A backup is stale or fails after the catalog and a group have lost the same move
- [recovery-stops-forced-replica](bugs/forced-recovery/recovery-stops-forced-replica.md): A recovery stopped the replica that a force had kept
- [reissued-group-id-erases-voters](bugs/forced-recovery/reissued-group-id-erases-voters.md): `group add` under a forced catalog erased voters of the group that it had lost
- [reissued-ids-prevent-adoption](bugs/forced-recovery/reissued-ids-prevent-adoption.md): A catalog that was forced before the upgrade does not find a group whose voters were all replaced
- [reissued-replica-ids-erase-group](bugs/forced-recovery/reissued-replica-ids-erase-group.md): Replacing the nodes of a forced catalog erased a storage group
- [repair-trusts-reissued-move](bugs/forced-recovery/repair-trusts-reissued-move.md): Repairs still deleted or emptied a range whose move a forced catalog had lost
- [repeat-reports-no-loss](bugs/forced-recovery/repeat-reports-no-loss.md): The repeat of an interrupted recovery reported no loss, and erased the true report
- [restored-catalog-reissues-replica-id](bugs/forced-recovery/restored-catalog-reissues-replica-id.md): A restored catalog issued a replica ID again
- [restored-catalog-reissues-route-version](bugs/forced-recovery/restored-catalog-reissues-route-version.md): A restored catalog issued a route version again
- [review-forced-catalog-erases-healthy-replicas](bugs/forced-recovery/review-forced-catalog-erases-healthy-replicas.md): review-forced-catalog-erases-healthy-replicas
- [review-forced-catalog-no-backup](bugs/forced-recovery/review-forced-catalog-no-backup.md): No backup succeeded after a forced recovery of the catalog had lost a move
- [snapshot-of-abandoned-log](bugs/forced-recovery/snapshot-of-abandoned-log.md): A replica installed a snapshot of the abandoned log after a forced recovery
- [status-advises-needless-force](bugs/forced-recovery/status-advises-needless-force.md): `status` advised a forced recovery where a declaration loses nothing
- [survey-misses-new-group](bugs/forced-recovery/survey-misses-new-group.md): A recovery dropped a group that was created during its survey
- [unlisted-group-forgotten](bugs/forced-recovery/unlisted-group-forgotten.md): A new catalog leader forgot an unlisted group
- [unlisted-voters-block-upgrade](bugs/forced-recovery/unlisted-voters-block-upgrade.md): Voters that a forced catalog has lost block the step to cluster version 3 (open)
- [unproven-move-stays-unrepaired](bugs/forced-recovery/unproven-move-stays-unrepaired.md): A forced group keeps a range whose lost move the catalog cannot prove

## bugs/handoffs

- [cancellation-detail-changes-on-replay](bugs/handoffs/cancellation-detail-changes-on-replay.md): An old cancellation replayed with another text
- [cancelled-target-selected-again](bugs/handoffs/cancelled-target-selected-again.md): A drain selected the target of a cancelled handoff again and again
- [divided-update-keeps-expired-handoff](bugs/handoffs/divided-update-keeps-expired-handoff.md): A target with over 4 MiB of routes kept a cancelled handoff
- [export-waits-for-silent-replica](bugs/handoffs/export-waits-for-silent-replica.md): An import waits 8 s for a silent replica of its source
- [forgotten-abort-loses-range](bugs/handoffs/forgotten-abort-loses-range.md): A target reported an aborted move as imported, and then served the range empty
- [handoff-calls-drained-source](bugs/handoffs/handoff-calls-drained-source.md): handoff-calls-drained-source
- [handoff-drain-never-ends](bugs/handoffs/handoff-drain-never-ends.md): An accepted drain never ended if a route's load fitted on no single group
- [handoff-refused-split-applies-in-part](bugs/handoffs/handoff-refused-split-applies-in-part.md): A refused split left a false superseded handoff
- [handoff-route-update-too-large](bugs/handoffs/handoff-route-update-too-large.md): A group that had missed over 32 MiB of route changes never applied another
- [handoff-size-split-storm](bugs/handoffs/handoff-size-split-storm.md): A counter's idempotency records caused size splits without end
- [handoff-stalled-handoff-not-cancelled](bugs/handoffs/handoff-stalled-handoff-not-cancelled.md): A stalled handoff was not cancelled while its target imported any other route
- [handoff-truncated-fetch-livelock](bugs/handoffs/handoff-truncated-fetch-livelock.md): Bug: handoff-truncated-fetch-livelock
- [large-directive-never-arrives](bugs/handoffs/large-directive-never-arrives.md): A directive that took over a second never arrived
- [leader-change-overfills-target](bugs/handoffs/leader-change-overfills-target.md): After a change of the source's leader, routes moved to a disk on which they did not fit
- [move-history-stalls-group](bugs/handoffs/move-history-stalls-group.md): Every handoff rereads all recent moves, so a bulk split stalls its group
- [span-fetch-stalls-on-narrow-link](bugs/handoffs/span-fetch-stalls-on-narrow-link.md): A span fetch failed a sale's operations on a narrow link
- [span-fetch-waits-for-long-round-trips](bugs/handoffs/span-fetch-waits-for-long-round-trips.md): A span fetch failed a sale's operations on a cluster across regions
- [stress-route-with-intents-cannot-move](bugs/handoffs/stress-route-with-intents-cannot-move.md): A route with over 20 MiB of intents could not move

## bugs/idempotency

- [answered-repeats-overload-client](bugs/idempotency/answered-repeats-overload-client.md): Answered repeats filled a client's memory limit
- [cached-absence-hides-record](bugs/idempotency/cached-absence-hides-record.md): A cached absence hid an idempotency record from the target of a move
- [clients-large-del-repeat-after-outage](bugs/idempotency/clients-large-del-repeat-after-outage.md): A repeated large DEL applied again after an outage of its first key's group
- [core-fast-client-clock-repeat-applies-twice](bugs/idempotency/core-fast-client-clock-repeat-applies-twice.md): A delayed repeat still applied twice if the client's clock was ahead
- [core-idempotent-pipeline-applies-twice](bugs/idempotency/core-idempotent-pipeline-applies-twice.md): Commands pipelined with an IDEMPOTENT one applied twice
- [extensions-exceed-entry](bugs/idempotency/extensions-exceed-entry.md): Extensions made a release record larger than a log entry
- [first-attempt-after-clock-step](bugs/idempotency/first-attempt-after-clock-step.md): A repeat applied again after the caller's clock had stepped back
- [handoff-history-retention-fails-move](bugs/idempotency/handoff-history-retention-fails-move.md): `split`, `move` and `merge` failed once their handoff outlasted the history retention
- [handoff-new-group-refuses-within-retention](bugs/idempotency/handoff-new-group-refuses-within-retention.md): A new group refused repeats inside the retention
- [handoff-repeat-applies-twice-after-return](bugs/idempotency/handoff-repeat-applies-twice-after-return.md): A repeat applied twice after its route had returned to a group
- [history-short-retention-fails-resend](bugs/idempotency/history-short-retention-fails-resend.md): With a short retention, a leader's crash failed idempotent writes
- [idempotent-counter-slows-down](bugs/idempotency/idempotent-counter-slows-down.md): A counter with idempotency keys fails operations after about ten minutes (open)
- [large-del-record-expires-first](bugs/idempotency/large-del-record-expires-first.md): A large DEL applied twice after a failed commit, a late retry and an outage
- [large-del-repeat-needs-two-groups](bugs/idempotency/large-del-repeat-needs-two-groups.md): The repeat of a large DEL with a long first key needs two groups
- [lock-ages-record](bugs/idempotency/lock-ages-record.md): A lock hid the idempotency record of a write of one key
- [lock-hides-chained-repeat](bugs/idempotency/lock-hides-chained-repeat.md): A lock hides the record of a repeat in a chain with other operations
- [lookup-uses-up-extra-time](bugs/idempotency/lookup-uses-up-extra-time.md): One stalled lookup used up the extra time of all later repeats
- [move-revives-expired-record](bugs/idempotency/move-revives-expired-record.md): A move revived an expired idempotency record
- [moves-drop-extensions](bugs/idempotency/moves-drop-extensions.md): Many moves after one outage expired idempotency records
- [outage-refuses-within-retention](bugs/idempotency/outage-refuses-within-retention.md): An outage after a raised retention refuses some first attempts
- [overloaded-repeat-renews-nothing](bugs/idempotency/overloaded-repeat-renews-nothing.md): A repeat that was always refused as overloaded lost its record
- [partial-import-loses-renewal](bugs/idempotency/partial-import-loses-renewal.md): A partial import hid the renewal of an idempotency record
- [participant-outage-ages-record](bugs/idempotency/participant-outage-ages-record.md): The outage of a transaction's second group aged its idempotency record
- [pipelined-repeats-wait-for-lookups](bugs/idempotency/pipelined-repeats-wait-for-lookups.md): Pipelined repeats each waited half a second for their lookup
- [raise-counts-stall](bugs/idempotency/raise-counts-stall.md): A retention that was raised after a stalled move counted the stall
- [raised-retention-refuses-early](bugs/idempotency/raised-retention-refuses-early.md): A raised retention refused first attempts within both retentions
- [redis-idempotent-repeat-differs](bugs/idempotency/redis-idempotent-repeat-differs.md): IDEMPOTENT applied a large DEL with other arguments
- [refused-large-del-keeps-its-record](bugs/idempotency/refused-large-del-keeps-its-record.md): A large DEL that had not applied kept its idempotency key
- [repeat-behind-stalled-command](bugs/idempotency/repeat-behind-stalled-command.md): A repeat behind a stalled command of its connection got no answer
- [repeats-renew-records-without-end](bugs/idempotency/repeats-renew-records-without-end.md): Answered repeats kept an idempotency record without end
- [restore-omits-future-time](bugs/idempotency/restore-omits-future-time.md): A restore under an earlier cluster time forgets which writes the source refused
- [restore-under-short-retention](bugs/idempotency/restore-under-short-retention.md): A repeat applied again after a restore
- [scrub-omits-extended-records](bugs/idempotency/scrub-omits-extended-records.md): The scrub omitted extended idempotency records
- [source-outage-expires-records](bugs/idempotency/source-outage-expires-records.md): The outage of a move's source aged its idempotency records
- [stress-catalog-transfer-repeats](bugs/idempotency/stress-catalog-transfer-repeats.md): stress-catalog-transfer-repeats
- [superseded-move-ages-records](bugs/idempotency/superseded-move-ages-records.md): In a superseded move, the first source's outage aged its idempotency records
- [txn-too-large-repeat-applies](bugs/idempotency/txn-too-large-repeat-applies.md): Bug: txn-too-large-repeat-applies

## bugs/operations

- [calls-to-reused-addresses](bugs/operations/calls-to-reused-addresses.md): Calls reached another process than the one that an address stood for
- [catalog-stall-makes-nodes-unresponsive](bugs/operations/catalog-stall-makes-nodes-unresponsive.md): After a stall of its own, the catalog's leader took running nodes for down
- [cli-put-dash-h-exits-zero](bugs/operations/cli-put-dash-h-exits-zero.md): `put KEY -h` exited with 0 and stored nothing
- [concurrent-status-calls-stall-the-catalog](bugs/operations/concurrent-status-calls-stall-the-catalog.md): Two hundred concurrent commands stall the catalog
- [dashboard-misses-script-latency](bugs/operations/dashboard-misses-script-latency.md): The dashboard omits the time that scripts wait in a gateway
- [future-sessions-raise-the-floor](bugs/operations/future-sessions-raise-the-floor.md): Sessions with future births displaced all current ones
- [ops-dashboard-loses-catalog](bugs/operations/ops-dashboard-loses-catalog.md): The dashboard lost the catalog after its nodes were replaced
- [ops-dir-reaches-other-cluster](bugs/operations/ops-dir-reaches-other-cluster.md): `--dir` of a stopped cluster reached another cluster
- [ops-expired-version-still-readable](bugs/operations/ops-expired-version-still-readable.md): `routes --version` showed a version after the history retention
- [ops-init-with-one-endpoint](bugs/operations/ops-init-with-one-endpoint.md): ops-init-with-one-endpoint
- [ops-prepare-between-prefixes](bugs/operations/ops-prepare-between-prefixes.md): `prepare event/42/ event/43/` of an empty range left the whole sale on one group
- [ops-simultaneous-init-splits-catalog](bugs/operations/ops-simultaneous-init-splits-catalog.md): ops-simultaneous-init-splits-catalog
- [ops-status-silent-on-dead-group](bugs/operations/ops-status-silent-on-dead-group.md): `status` had no warning for a group whose replicas were all down
- [reports-blocked-log-makes-moved-keys-unreadable](bugs/operations/reports-blocked-log-makes-moved-keys-unreadable.md): A blocked log stopped handoffs and the shutdown
- [reports-closed-log-pipe-kills-process](bugs/operations/reports-closed-log-pipe-kills-process.md): A process died of SIGPIPE after its log collector exited
- [safe-to-stop-ignores-lagging-bytes](bugs/operations/safe-to-stop-ignores-lagging-bytes.md): `node safe-to-stop` approves a stop while the remaining follower is half a minute behind
- [settings-returns-before-groups-apply](bugs/operations/settings-returns-before-groups-apply.md): `settings` returned before the groups had the new retention
- [status-omits-catalog-advice](bugs/operations/status-omits-catalog-advice.md): `status` omitted what a leaderless catalog waits for

## bugs/redis

- [asyncio-send-times-out](bugs/redis/asyncio-send-times-out.md): redis.asyncio resent a pipeline that the gateway read too slowly
- [backlog-restarts-within-pipeline](bugs/redis/backlog-restarts-within-pipeline.md): The limit of a go-redis pipeline restarts within it
- [busy-connection-resends](bugs/redis/busy-connection-resends.md): A pipeline on a busy connection of go-redis was not aborted on a slow link, and applied twice
- [client-gateway-sigterm-backlog](bugs/redis/client-gateway-sigterm-backlog.md): A gateway's SIGTERM failed a client's backlog
- [clients-failed-watch-fails-next-exec](bugs/redis/clients-failed-watch-fails-next-exec.md): A failed WATCH discarded a later transaction of a pooled connection
- [clients-large-mget-of-absent-keys-fails](bugs/redis/clients-large-mget-of-absent-keys-fails.md): Concurrent large MGETs of absent keys failed
- [clients-sigterm-busy-ioredis-applies-twice](bugs/redis/clients-sigterm-busy-ioredis-applies-twice.md): SIGTERM reset a busy ioredis client, which resent an applied command
- [clients-sigterm-exceeds-go-redis-timeout](bugs/redis/clients-sigterm-exceeds-go-redis-timeout.md): SIGTERM delayed a long pipeline's last byte beyond the timeout of go-redis
- [clients-sigterm-short-delay-applies-twice](bugs/redis/clients-sigterm-short-delay-applies-twice.md): SIGTERM cut a pipeline that paused for 0.45 s
- [clients-unread-replies-hold-memory](bugs/redis/clients-unread-replies-hold-memory.md): A connection that had written and read no replies was never closed
- [clients-unrelated-move-tears-large-mget](bugs/redis/clients-unrelated-move-tears-large-mget.md): The move of an unrelated route made a large MGET return half of an MSET
- [clients-without-gateways-go-direct](bugs/redis/clients-without-gateways-go-direct.md): clients-without-gateways-go-direct
- [closed-client-loses-commands](bugs/redis/closed-client-loses-commands.md): A client that closes without reading lost its commands after 2 KiB
- [core-large-mget-misses-live-key](bugs/redis/core-large-mget-misses-live-key.md): A large MGET returned nil for a key that PERSIST had saved
- [delete-prefix-starves-large-mget](bugs/redis/delete-prefix-starves-large-mget.md): Deletions of other prefixes made large `MGET`s fail
- [down-group-fails-paused-checkouts](bugs/redis/down-group-fails-paused-checkouts.md): While one group was down, a short pause of another failed its checkouts
- [empty-read-ahead-buffer-retained](bugs/redis/empty-read-ahead-buffer-retained.md): An idle connection kept an empty read-ahead buffer
- [exec-replies-exceed-budget](bugs/redis/exec-replies-exceed-budget.md): The replies of `EXEC` took a gateway to ten times its memory
- [expired-backlog-applies-twice](bugs/redis/expired-backlog-applies-twice.md): Refusing an expired backlog outlasted the timeout of go-redis
- [failed-subscription-drops-watch](bugs/redis/failed-subscription-drops-watch.md): A `SUBSCRIBE` that timed out dropped its connection's `WATCH`
- [feed-read-exceeds-budget](bugs/redis/feed-read-exceeds-budget.md): The answers that FEED.READ awaited exceeded the gateway's budget
- [first-command-hides-go-redis-8](bugs/redis/first-command-hides-go-redis-8.md): One first command hid go-redis 8 for the life of its connection
- [forgotten-watch-blocks-shutdown](bugs/redis/forgotten-watch-blocks-shutdown.md): A forgotten WATCH keeps a gateway from exiting
- [full-duplex-stays-expired](bugs/redis/full-duplex-stays-expired.md): An expired full-duplex stream of go-redis stayed expired
- [full-duplex-stream-expires](bugs/redis/full-duplex-stream-expires.md): A saturated full-duplex stream of go-redis expires on a healthy cluster
- [full-duplex-stream-fails](bugs/redis/full-duplex-stream-fails.md): A healthy cluster refuses an unsaturated stream of go-redis or unnamed ioredis
- [gateway-pause-causes-resend](bugs/redis/gateway-pause-causes-resend.md): A short pause of a gateway let go-redis resend a slow pipeline
- [getdel-drops-values](bugs/redis/getdel-drops-values.md): `GETDEL` deleted values that the gateway then dropped for lack of memory
- [go-redis-3s-timeout-applies-twice](bugs/redis/go-redis-3s-timeout-applies-twice.md): go-redis before 9.22 resent a long pipeline
- [go-redis-blocked-pipeline-applies-four-times](bugs/redis/go-redis-blocked-pipeline-applies-four-times.md): The refusals of an expired pipeline blocked go-redis until it resent
- [history-large-mget-not-atomic](bugs/redis/history-large-mget-not-atomic.md): An MGET of over 128 keys returned half of an MSET
- [history-pipeline-exceeds-timeout](bugs/redis/history-pipeline-exceeds-timeout.md): A small pipeline on a dead group got its last reply after 16 s
- [history-redis-resend-applies-twice](bugs/redis/history-redis-resend-applies-twice.md): Open: a Redis client's resend after a lost reply applies twice
- [history-watch-absent-key](bugs/redis/history-watch-absent-key.md): Bug: history-watch-absent-key
- [idempotent-commands-miss-their-records](bugs/redis/idempotent-commands-miss-their-records.md): Two kinds of `IDEMPOTENT` command did not reach their records
- [idle-timeout-cuts-paused-pipeline](bugs/redis/idle-timeout-cuts-paused-pipeline.md): A short idle timeout cut a paused pipeline
- [joined-expiries-exceed-limit](bugs/redis/joined-expiries-exceed-limit.md): Pipelined transactions failed for a limit that only their sum exceeded
- [large-del-exhausts-low-disk](bugs/redis/large-del-exhausts-low-disk.md): One large DEL filled a low disk
- [large-del-late-commit-applies-twice](bugs/redis/large-del-late-commit-applies-twice.md): A large DEL applies twice if its commit applies long after its record
- [large-del-reports-wrong-timeout](bugs/redis/large-del-reports-wrong-timeout.md): A large DEL named the wrong cause of its timeout
- [large-delete-causes-resend](bugs/redis/large-delete-causes-resend.md): Concurrent large DELs outlasted the timeout of redis-py 8, which then resent their pipelines
- [large-mget-waits-for-own-lock](bugs/redis/large-mget-waits-for-own-lock.md): A large MGET of keys with short TTLs waited for its own lock
- [large-reads-fill-intent-table](bugs/redis/large-reads-fill-intent-table.md): Large reads on several gateways could refuse the transactions of writers
- [large-reads-overload-slow-group](bugs/redis/large-reads-overload-slow-group.md): Large reads answered an overload with more load
- [large-sigterm-during-del-applies-twice](bugs/redis/large-sigterm-during-del-applies-twice.md): A large DEL outlasted a shutdown, which then cut its pipeline
- [late-reply-applies-twice](bugs/redis/late-reply-applies-twice.md): A timeout reply is held for 100 ms, and go-redis resends
- [late-reply-causes-resend](bugs/redis/late-reply-causes-resend.md): One late and large reply outlasted the timeout of go-redis on a slow link
- [long-pipeline-expires-behind-itself](bugs/redis/long-pipeline-expires-behind-itself.md): A long pipeline with scripts expired behind its own commands
- [low-disk-refuses-pipelined-reads](bugs/redis/low-disk-refuses-pipelined-reads.md): A low disk refused pipelined reads and deletes of one key
- [mixed-pipeline-refuses-exec](bugs/redis/mixed-pipeline-refuses-exec.md): A mixed pipeline refuses an EXEC that changes the expiry of large values
- [old-go-redis-resends-long-pipeline](bugs/redis/old-go-redis-resends-long-pipeline.md): An old go-redis still resent a long pipeline
- [ops-redis-refusals-not-logged](bugs/redis/ops-redis-refusals-not-logged.md): Refused Redis passwords and writes were not logged
- [padding-reaches-other-clients](bugs/redis/padding-reaches-other-clients.md): The padding for go-redis reached clients that cannot parse it
- [padding-reaches-raw-replies](bugs/redis/padding-reaches-raw-replies.md): A raw reply of go-redis contains the padding that measures its link
- [pause-hides-resend](bugs/redis/pause-hides-resend.md): A resend that paused counted as a shorter pipeline
- [paused-client-resends](bugs/redis/paused-client-resends.md): A client that paused for 90 s applied its pipeline twice
- [pipelined-counters-fail-across-gateways](bugs/redis/pipelined-counters-fail-across-gateways.md): Plain increments of shared counters fail if their connection also carries scripts or MGETs
- [pipelined-down-key-fails-paused-checkouts](bugs/redis/pipelined-down-key-fails-paused-checkouts.md): A pipeline's later script on a group that was down failed other checkouts
- [postponed-command-waits-for-down-group](bugs/redis/postponed-command-waits-for-down-group.md): A command on a briefly silent group expired behind an unrelated one
- [redis-deferred-get-blocks-healthy-write](bugs/redis/redis-deferred-get-blocks-healthy-write.md): Behind a stall, the GET of a large value failed a later SET
- [redis-eviction-cuts-paused-pipeline](bugs/redis/redis-eviction-cuts-paused-pipeline.md): Eviction could close a pipeline that had only paused
- [redis-large-del-not-atomic](bugs/redis/redis-large-del-not-atomic.md): A DEL of over 128 keys was not atomic
- [redis-large-pipeline-exceeds-timeout](bugs/redis/redis-large-pipeline-exceeds-timeout.md): A pipeline of a few large commands exceeded the timeout
- [redis-mget-beyond-locks-not-atomic](bugs/redis/redis-mget-beyond-locks-not-atomic.md): A read of more keys than could be locked had no single instant
- [redis-mset-bulk-load-expires](bugs/redis/redis-mset-bulk-load-expires.md): A bulk load of MSETs expired on a healthy cluster
- [redis-new-gateway-cursor-refused](bugs/redis/redis-new-gateway-cursor-refused.md): The cursor of a new gateway was invalid on the others
- [redis-scan-match-differs](bugs/redis/redis-scan-match-differs.md): SCAN MATCH differed from Valkey's in two cases
- [redis-short-pipeline-exceeds-timeout](bugs/redis/redis-short-pipeline-exceeds-timeout.md): A short pipeline got its replies after 2.4 s, with a timeout of 1.5 s
- [redis-sigterm-cuts-pipeline-between-writes](bugs/redis/redis-sigterm-cuts-pipeline-between-writes.md): SIGTERM cut a pipeline between two of its writes
- [redis-stalled-group-fails-later-transactions](bugs/redis/redis-stalled-group-fails-later-transactions.md): One GET on a stalled group failed later transactions on healthy groups
- [redis-tls-replies-exceed-timeout](bugs/redis/redis-tls-replies-exceed-timeout.md): With TLS, replies took 8 to 16 s
- [redis-tls-sigterm-cuts-pipeline](bugs/redis/redis-tls-sigterm-cuts-pipeline.md): With TLS, SIGTERM cut a pipeline that had arrived
- [reports-exec-outcome-differs](bugs/redis/reports-exec-outcome-differs.md): EXEC committed after a malformed subcommand, and aborted after GETEX
- [resend-before-scan](bugs/redis/resend-before-scan.md): A gateway short of CPU applied a resent pipeline again
- [resend-recognition-fails-other-calls](bugs/redis/resend-recognition-fails-other-calls.md): The recognition of resent pipelines failed ordinary calls, and still missed resends
- [review-discarded-multi-applies-commands](bugs/redis/review-discarded-multi-applies-commands.md): The commands of a discarded MULTI applied singly
- [review-discarded-watch-commits](bugs/redis/review-discarded-watch-commits.md): A discarded WATCH did not fail EXEC
- [review-evicted-watch-commits](bugs/redis/review-evicted-watch-commits.md): An evicted connection lost its WATCH
- [send-buffer-delays-abort](bugs/redis/send-buffer-delays-abort.md): Output in the send buffer outlasted the timeout of go-redis on a link that is slow towards the client
- [short-memory-blocks-pipeline-write](bugs/redis/short-memory-blocks-pipeline-write.md): A gateway without memory to read ahead blocked a client's write until its timeout
- [short-stall-fails-pipelined-scripts](bugs/redis/short-stall-fails-pipelined-scripts.md): After a stall of half a second, pipelined scripts failed on a hot key
- [short-stall-fails-timed-scripts](bugs/redis/short-stall-fails-timed-scripts.md): After a stall of half a second, scripts that use the time failed on a hot key
- [shutdown-interrupts-wait-for-close](bugs/redis/shutdown-interrupts-wait-for-close.md): SIGTERM could still reset a busy ioredis client
- [shutdown-leaves-hub-open](bugs/redis/shutdown-leaves-hub-open.md): A gateway's shutdown left its fan-in hub open
- [sigterm-close-causes-resend](bugs/redis/sigterm-close-causes-resend.md): A shutdown closed a paused pipeline, and its client applied it again
- [sigterm-delays-slow-pipeline](bugs/redis/sigterm-delays-slow-pipeline.md): On a slow link, SIGTERM delays a pipeline beyond the timeout of go-redis
- [sigterm-delays-slow-transaction](bugs/redis/sigterm-delays-slow-transaction.md): On a slow link, SIGTERM delays an EXEC beyond the timeout of go-redis
- [sigterm-exceeds-short-timeout](bugs/redis/sigterm-exceeds-short-timeout.md): A shutdown made each busy client with a timeout of 1 s apply a command twice
- [sigterm-expires-new-commands](bugs/redis/sigterm-expires-new-commands.md): A shutdown expired new commands of go-redis on arrival
- [sigterm-read-limit-counts-gateway-time](bugs/redis/sigterm-read-limit-counts-gateway-time.md): A shutdown cut a pipeline that had only waited for the gateway
- [sigterm-splits-short-pipelines](bugs/redis/sigterm-splits-short-pipelines.md): SIGTERM cuts the short pipelines of a busy go-redis on a slow link
- [slow-pipeline-applies-again](bugs/redis/slow-pipeline-applies-again.md): A pipeline that outlasts its client's timeout applied again
- [stalled-feed-reads-delay-others](bugs/redis/stalled-feed-reads-delay-others.md): `FEED.READ`s that wait for a group make those of healthy prefixes fail
- [stalled-group-fails-healthy-keys](bugs/redis/stalled-group-fails-healthy-keys.md): While one group is down, a multiplexed connection's commands on healthy groups fail
- [stalled-group-fails-other-checkouts](bugs/redis/stalled-group-fails-other-checkouts.md): While one group was down, checkout scripts on healthy groups kept failing
- [strict-mget-exhausts-low-disk](bugs/redis/strict-mget-exhausts-low-disk.md): The shared locks of repeated reads fill a low disk
- [time-needs-first-group](bugs/redis/time-needs-first-group.md): `TIME` failed while the first group was down
- [tls-alert-blocks-write-timeout](bugs/redis/tls-alert-blocks-write-timeout.md): One damaged TLS record disabled a connection's write timeout, and blocked the shutdown
- [transaction-applies-without-loaded-script](bugs/redis/transaction-applies-without-loaded-script.md): After a shutdown, a transaction of redis-py applied without its script
- [transactions-large-mget-starves-with-latency](bugs/redis/transactions-large-mget-starves-with-latency.md): A large read of changing keys always timed out on a network with latency
- [unseen-close-hides-resend](bugs/redis/unseen-close-hides-resend.md): A resend ran before the gateway saw the first connection's close

## bugs/replication

- [cold-overload-causes-handovers](bugs/replication/cold-overload-causes-handovers.md): An overload of cold reads causes handovers between equal disks
- [consensus-declare-lost-catalog-majority](bugs/replication/consensus-declare-lost-catalog-majority.md): consensus-declare-lost-catalog-majority
- [consensus-declare-lost-counts-learner](bugs/replication/consensus-declare-lost-counts-learner.md): consensus-declare-lost-counts-learner
- [consensus-declare-lost-skips-new-voter](bugs/replication/consensus-declare-lost-skips-new-voter.md): consensus-declare-lost-skips-new-voter
- [consensus-empty-catalog-node-after-address-change](bugs/replication/consensus-empty-catalog-node-after-address-change.md): consensus-empty-catalog-node-after-address-change
- [consensus-empty-node-at-former-address](bugs/replication/consensus-empty-node-at-former-address.md): consensus-empty-node-at-former-address
- [consensus-erased-catalog-node-rejoins](bugs/replication/consensus-erased-catalog-node-rejoins.md): consensus-erased-catalog-node-rejoins
- [consensus-full-node-never-erases](bugs/replication/consensus-full-node-never-erases.md): consensus-full-node-never-erases
- [consensus-inbound-blocked-replica-keeps-vote](bugs/replication/consensus-inbound-blocked-replica-keeps-vote.md): consensus-inbound-blocked-replica-keeps-vote
- [consensus-wait-is-not-reported](bugs/replication/consensus-wait-is-not-reported.md): consensus-wait-is-not-reported
- [control-crash-loop-keeps-vote](bugs/replication/control-crash-loop-keeps-vote.md): control-crash-loop-keeps-vote
- [control-one-rebooted-node-stops-group](bugs/replication/control-one-rebooted-node-stops-group.md): control-one-rebooted-node-stops-group
- [control-returned-replica-refuses-moved-peer](bugs/replication/control-returned-replica-refuses-moved-peer.md): control-returned-replica-refuses-moved-peer
- [declaration-counts-survivor-twice](bugs/replication/declaration-counts-survivor-twice.md): A declaration counted one survivor twice
- [declare-lost-during-two-voter-swap](bugs/replication/declare-lost-during-two-voter-swap.md): declare-lost-during-two-voter-swap
- [declared-swap-elects-old-copy](bugs/replication/declared-swap-elects-old-copy.md): A voter that was declared lost during its swap elected a leader with an old copy of the other
- [declared-voter-elects-old-copy](bugs/replication/declared-voter-elects-old-copy.md): A voter that was declared lost and replaced elected a leader with an old copy of the other
- [declared-voter-lacks-configuration](bugs/replication/declared-voter-lacks-configuration.md): A declared voter counted as a voter before it had the survivors' configuration
- [delayed-probes-keep-slow-leader](bugs/replication/delayed-probes-keep-slow-leader.md): A leader on a link of 100 Mbit/s stays while contended cores delay its followers' probes
- [different-declarations-wait-silently](bugs/replication/different-declarations-wait-silently.md): Survivors of five with different declarations waited without advice
- [forced-survivor-copy-leads-alone](bugs/replication/forced-survivor-copy-leads-alone.md): A copy of a forced recovery's survivor leads beside learners that were replaced
- [history-live-majority-waits](bugs/replication/history-live-majority-waits.md): history-live-majority-waits
- [host-stalls-cause-handovers](bugs/replication/host-stalls-cause-handovers.md): Stalls of a whole host cause needless handovers
- [identity-read-during-save](bugs/replication/identity-read-during-save.md): identity-read-during-save
- [idle-learners-stop-replacements](bugs/replication/idle-learners-stop-replacements.md): idle-learners-stop-replacements
- [large-entry-never-reaches-slow-follower](bugs/replication/large-entry-never-reaches-slow-follower.md): A follower never receives an entry that needs over five seconds on its link
- [late-reads-keep-full-leader](bugs/replication/late-reads-keep-full-leader.md): A leader with a full disk stays after an overload of cold reads
- [leader-dropping-large-packets-stays](bugs/replication/leader-dropping-large-packets-stays.md): A leader that loses full-size packets commits nothing and never steps down
- [loaded-leader-keeps-slow-link](bugs/replication/loaded-leader-keeps-slow-link.md): A leader keeps leading once writes fill its slow link
- [moderately-slow-leader-stays](bugs/replication/moderately-slow-leader-stays.md): moderately-slow-leader-stays
- [moved-replicas-need-catalog](bugs/replication/moved-replicas-need-catalog.md): Two replicas that had moved did not find each other without the catalog
- [node-connections-delay-raft](bugs/replication/node-connections-delay-raft.md): Hundreds of connections between nodes delay Raft, and leaders are lost without a fault
- [one-of-five-keeps-declaration](bugs/replication/one-of-five-keeps-declaration.md): A member of five voted under a declaration that the others did not have
- [ops-placement-repair-tries-one-member](bugs/replication/ops-placement-repair-tries-one-member.md): ops-placement-repair-tries-one-member
- [replace-erases-needed-voter](bugs/replication/replace-erases-needed-voter.md): replace-erases-needed-voter
- [restarted-quorum-waits-only-a-second](bugs/replication/restarted-quorum-waits-only-a-second.md): A quorum of restarted replicas served without the catalog, from an old configuration or a lost group
- [restarted-replica-misses-moved-peer](bugs/replication/restarted-replica-misses-moved-peer.md): restarted-replica-misses-moved-peer
- [revoked-declaration-commits-without-quorum](bugs/replication/revoked-declaration-commits-without-quorum.md): A leader committed under a configuration that it only passed through
- [rolled-back-former-member](bugs/replication/rolled-back-former-member.md): rolled-back-former-member
- [saturated-link-counts-as-distance](bugs/replication/saturated-link-counts-as-distance.md): A saturated link counted as a distant one
- [slow-frames-cause-handovers](bugs/replication/slow-frames-cause-handovers.md): A leader that received only slow frames handed over
- [slow-reads-keep-leader](bugs/replication/slow-reads-keep-leader.md): A leader whose disk is slow only for reads does not hand over
- [slow-recoveries](bugs/replication/slow-recoveries.md): slow-recoveries
- [stress-leader-changes-restart-rebuild](bugs/replication/stress-leader-changes-restart-rebuild.md): stress-leader-changes-restart-rebuild
- [transfer-selects-unhealthy-voter](bugs/replication/transfer-selects-unhealthy-voter.md): `group transfer-leader` failed although a healthy voter could take over
- [unerased-former-member](bugs/replication/unerased-former-member.md): unerased-former-member
- [voting-moved-former-member-votes](bugs/replication/voting-moved-former-member-votes.md): A former member voted at a new address
- [voting-stale-declaration-loses-writes](bugs/replication/voting-stale-declaration-loses-writes.md): A declaration outlived the declared voter's return

## bugs/scheduler

- [background-routes-move-in-storms](bugs/scheduler/background-routes-move-in-storms.md): Large background routes moved in storms during a sale
- [bursts-cause-repeated-changes](bugs/scheduler/bursts-cause-repeated-changes.md): bursts-cause-repeated-changes
- [bursts-recut-a-spread-sale](bugs/scheduler/bursts-recut-a-spread-sale.md): Bursts cut a sale again that was already spread over all groups
- [clock-step-back-ends-cooldowns](bugs/scheduler/clock-step-back-ends-cooldowns.md): After a step back of the clock, routes had no cooldown and merged early
- [control-drain-moves-without-evidence](bugs/scheduler/control-drain-moves-without-evidence.md): After a leader change, a drain moved a hot route to a full group
- [cpu-quota-doubles-capacity](bugs/scheduler/cpu-quota-doubles-capacity.md): Under a CPU quota of one core or less, a group reports the capacity of two cores
- [cuts-in-place-look-like-a-ramp](bugs/scheduler/cuts-in-place-look-like-a-ramp.md): Successive size splits of a steady load looked like a ramp
- [delay-after-step-causes-split](bugs/scheduler/delay-after-step-causes-split.md): A sudden delay soon after a step split routes
- [drain-accepted-on-a-dip](bugs/scheduler/drain-accepted-on-a-dip.md): `group drain` was accepted during a short pause of the load
- [drain-ignores-route-limit](bugs/scheduler/drain-ignores-route-limit.md): Placement ignored the limit of a group's routes
- [first-cut-too-small](bugs/scheduler/first-cut-too-small.md): A sale that rises within 500 ms is cut for a sixth of its load
- [flood-on-many-routes-never-relieved](bugs/scheduler/flood-on-many-routes-never-relieved.md): A group with 30 hot routes was never relieved
- [full-link-is-noticed-late](bugs/scheduler/full-link-is-noticed-late.md): A limit that the estimate does not know is found only by an overload (open)
- [held-back-reads-count-as-checkouts](bugs/scheduler/held-back-reads-count-as-checkouts.md): Reads that clients held back counted as checkouts on the same keys
- [hot-keys-spend-reserved-routes](bugs/scheduler/hot-keys-spend-reserved-routes.md): Harmless hot keys spend the routes that are reserved for saturated groups
- [large-sale-is-relieved-late](bugs/scheduler/large-sale-is-relieved-late.md): A sale on 200 uneven groups is not clean for seconds (open)
- [leader-listed-as-down-is-a-target](bugs/scheduler/leader-listed-as-down-is-a-target.md): Routes moved to a group whose leader was listed as down
- [many-small-hot-routes-relieved-late](bugs/scheduler/many-small-hot-routes-relieved-late.md): many-small-hot-routes-relieved-late
- [moving-hot-spot-waits-for-import](bugs/scheduler/moving-hot-spot-waits-for-import.md): A large moving hot spot waits for an import (open)
- [ops-no-spares-alert-counts-drained](bugs/scheduler/ops-no-spares-alert-counts-drained.md): `HollowbrookNoSpares` counted spares that could not be used
- [overdraft-doubles-routes](bugs/scheduler/overdraft-doubles-routes.md): A rising storm overdraws the route budget and more than doubles the routes
- [placement-avoids-a-returned-group](bugs/scheduler/placement-avoids-a-returned-group.md): An import put no data on a group that had just returned from an outage
- [quiet-route-keeps-its-limit](bugs/scheduler/quiet-route-keeps-its-limit.md): A quiet route kept a low in-flight limit for an hour
- [quiet-route-moves-repeatedly](bugs/scheduler/quiet-route-moves-repeatedly.md): A quiet route moved several times before it merged, and an oversized route had no skip while it moved
- [random-transactions-are-spread-late](bugs/scheduler/random-transactions-are-spread-late.md): Random transactions are spread late (open)
- [read-sweep-spends-route-budget](bugs/scheduler/read-sweep-spends-route-budget.md): A read sweep spends the route budget of the next sale (open)
- [route-budget-starves-next-sale](bugs/scheduler/route-budget-starves-next-sale.md): Earlier sales spend the route budget on margins, and the next one gets too few groups
- [sale-leader-change-merges-early](bugs/scheduler/sale-leader-change-merges-early.md): After a change of the catalog's leader, a sale's cuts merged 31 s into a lull
- [sale-prefix-scans-never-relieved](bugs/scheduler/sale-prefix-scans-never-relieved.md): A sale of disjoint prefix scans was never relieved
- [sale-skips-lost-at-leader-change](bugs/scheduler/sale-skips-lost-at-leader-change.md): Skips were lost when the catalog's leader changed
- [sale-slowed-group-relieved-late](bugs/scheduler/sale-slowed-group-relieved-late.md): A group that slowed under steady load was relieved only after operations had timed out
- [sale-stalls-cause-splits](bugs/scheduler/sale-stalls-cause-splits.md): Short stalls of evenly loaded groups caused repeated splits
- [stall-undoes-relief](bugs/scheduler/stall-undoes-relief.md): A stall after a relief returned the sale to one group for a minute
- [steady-load-flaps](bugs/scheduler/steady-load-flaps.md): A constant load just below the watermark moves ranges back and forth
- [stock-moves-repeatedly](bugs/scheduler/stock-moves-repeatedly.md): A stock that overloaded any group moved again and again
- [writer-slows-its-group](bugs/scheduler/writer-slows-its-group.md): writer-slows-its-group

## bugs/scripts

- [admission-recipe-fails-buyers](bugs/scripts/admission-recipe-fails-buyers.md): The recipe for general admission fails buyers while its group is idle
- [clients-lua-differences](bugs/scripts/clients-lua-differences.md): Eleven small differences from Valkey's Lua
- [clients-lua-format-differs](bugs/scripts/clients-lua-format-differs.md): Rare formats and NaNs differed from Valkey
- [computed-keys-lose-their-locks](bugs/scripts/computed-keys-lose-their-locks.md): Scripts that compute a key timed out under contention
- [history-script-time-goes-back](bugs/scripts/history-script-time-goes-back.md): A script's TIME preceded a write that it overwrote
- [history-script-ttl-origin](bugs/scripts/history-script-ttl-origin.md): Bug: history-script-ttl-origin
- [incomplete-evals-exceed-memory](bugs/scripts/incomplete-evals-exceed-memory.md): Incomplete `EVAL`s exceed a gateway's memory limit
- [late-script-blames-its-time-limit](bugs/scripts/late-script-blames-its-time-limit.md): A script that had waited for the cluster was blamed for its run time
- [lua-accepts-empty-statements](bugs/scripts/lua-accepts-empty-statements.md): Scripts with an empty statement compiled
- [lua-number-arguments-differ](bugs/scripts/lua-number-arguments-differ.md): A number passed to `redis.call` got other digits than in Valkey
- [lua-syntax-errors-compile](bugs/scripts/lua-syntax-errors-compile.md): Scripts with a syntax error compiled
- [lua-unusual-numerals-differ](bugs/scripts/lua-unusual-numerals-differ.md): Unusual numerals differ from Valkey
- [read-of-two-hot-keys-stalls-scripts](bugs/scripts/read-of-two-hot-keys-stalls-scripts.md): A read of two hot keys stalled the scripts that write both
- [read-only-script-unknown](bugs/scripts/read-only-script-unknown.md): Bug: read-only-script-unknown
- [recipe-loses-tickets-on-a-bad-argument](bugs/scripts/recipe-loses-tickets-on-a-bad-argument.md): A recipe lost tickets on a bad argument
- [redis-distinct-scripts-exceed-memory](bugs/scripts/redis-distinct-scripts-exceed-memory.md): Queued EVALs kept evicted scripts in memory
- [redis-exec-script-cache-out-of-order](bugs/scripts/redis-exec-script-cache-out-of-order.md): EVALSHA and SCRIPT FLUSH overtook an earlier EXEC
- [redis-exec-scripts-share-random-seed](bugs/scripts/redis-exec-scripts-share-random-seed.md): The scripts of one EXEC drew the same random numbers
- [redis-expired-evals-exceed-go-redis-timeout](bugs/scripts/redis-expired-evals-exceed-go-redis-timeout.md): Expired EVALs were compiled, and go-redis resent its pipeline
- [redis-later-stalled-script-fails-earlier](bugs/scripts/redis-later-stalled-script-fails-earlier.md): A script failed because a later one was on a stalled group
- [redis-lua-library-results-differ](bugs/scripts/redis-lua-library-results-differ.md): Seven Lua operations differed from Valkey's
- [redis-read-role-script-crashes-gateway](bugs/scripts/redis-read-role-script-crashes-gateway.md): One `EVAL_RO` killed the gateway
- [redis-script-break-leaves-upvalue-open](bugs/scripts/redis-script-break-leaves-upvalue-open.md): After `break`, a closure read another variable
- [redis-script-for-next-skips-writes](bugs/scripts/redis-script-for-next-skips-writes.md): `for k, v in next, t` skipped elements
- [redis-script-jump-crashes-gateway](bugs/scripts/redis-script-jump-crashes-gateway.md): A valid script killed the gateway, or skipped its writes
- [redis-script-on-two-busy-keys-starves](bugs/scripts/redis-script-on-two-busy-keys-starves.md): Bug: redis-script-on-two-busy-keys-starves
- [redis-small-scripts-refused-when-memory-short](bugs/scripts/redis-small-scripts-refused-when-memory-short.md): Small scripts were refused while large commands held their memory
- [refused-exec-uncached-script](bugs/scripts/refused-exec-uncached-script.md): After a refused EXEC, transactions of ioredis ran without their script
- [reports-long-table-literal-loses-elements](bugs/scripts/reports-long-table-literal-loses-elements.md): A constructor lost the elements after its 25,550th
- [reports-number-conversions-differ](bugs/scripts/reports-number-conversions-differ.md): Four number conversions differed from Valkey's
- [reports-script-integer-keys-exceed-memory](bugs/scripts/reports-script-integer-keys-exceed-memory.md): A table of four six-digit keys exceeded 32 MiB
- [reports-xpcall-handler-error-escapes](bugs/scripts/reports-xpcall-handler-error-escapes.md): An error in the handler of `xpcall` ended the script
- [script-fails-on-mixed-reads](bugs/scripts/script-fails-on-mixed-reads.md): A script got the error of a limit that it had exceeded on records of two instants
- [script-kept-ttl-counted-twice](bugs/scripts/script-kept-ttl-counted-twice.md): A TTL that a script's later write kept ended 57 years late
- [script-time-precedes-read](bugs/scripts/script-time-precedes-read.md): A script's TIME preceded a write that it had read
- [script-waits-for-own-reservation](bugs/scripts/script-waits-for-own-reservation.md): A script waited for its own reservation
- [shared-locks-overwrite-later-writes](bugs/scripts/shared-locks-overwrite-later-writes.md): Below cluster version 4, a script overwrote a write with a later time
- [sigterm-redis-py-script-transaction](bugs/scripts/sigterm-redis-py-script-transaction.md): A shutdown separated a transaction of redis-py from its script
- [time-scripts-evict-watches](bugs/scripts/time-scripts-evict-watches.md): Scripts with TIME in a key's name evicted watches
- [two-hot-keys-fail-scripts](bugs/scripts/two-hot-keys-fail-scripts.md): A checkout script on two hot counters fails calls through many gateways

## bugs/security

- [bursts-exceed-rate](bugs/security/bursts-exceed-rate.md): A user whose load rose and fell exceeded its rate
- [catalog-outage-resets-rate-share](bugs/security/catalog-outage-resets-rate-share.md): A user that reconnects while the catalog is down gets its whole rate on each server
- [cert-accepts-utf16-password](bugs/security/cert-accepts-utf16-password.md): `cert` accepted a password file in UTF-16, and locked the role out
- [clients-trust-revoked-server](bugs/security/clients-trust-revoked-server.md): A client sends its password to a server with a revoked certificate
- [cut-off-server-keeps-users](bugs/security/cut-off-server-keeps-users.md): A server that was cut off from the catalog served a removed user without a time limit
- [deposed-leader-confirms-gateway](bugs/security/deposed-leader-confirms-gateway.md): A deposed leader of the catalog confirmed a gateway's users after their removal
- [first-users-from-lagging-group](bugs/security/first-users-from-lagging-group.md): A starting gateway takes a removed user from a lagging group
- [first-users-from-outdated-catalog-node](bugs/security/first-users-from-outdated-catalog-node.md): A starting gateway took its users from an outdated catalog node
- [follower-confirms-unknown-gateway](bugs/security/follower-confirms-unknown-gateway.md): A gateway that a follower had confirmed served a removed user after the removal had returned
- [handover-ends-user-removal-early](bugs/security/handover-ends-user-removal-early.md): After a handover of the catalog, `user remove` returns before a gateway enforces it
- [large-read-pauses-other-keys](bugs/security/large-read-pauses-other-keys.md): A large read paused the writes of other users' keys between its own
- [moved-load-is-refused-within-rate](bugs/security/moved-load-is-refused-within-rate.md): A load near its rate is refused when it moves to an idle gateway
- [ops-changes-without-audit-line](bugs/security/ops-changes-without-audit-line.md): `declare-lost` and `clock accept` logged no operator call
- [ops-debug-log-holds-keys](bugs/security/ops-debug-log-holds-keys.md): A node's debug log held the bounds of routes, which are users' keys
- [ops-refused-credentials-replace-passwords](bugs/security/ops-refused-credentials-replace-passwords.md): A refused credentials file replaced the passwords
- [outdated-replica-ends-watch](bugs/security/outdated-replica-ends-watch.md): One replica with outdated users ended a permitted watch
- [rate-aborts-every-multi](bugs/security/rate-aborts-every-multi.md): A user that reached its rate from a connection pool committed no `MULTI` transaction
- [rate-refuses-user-after-gateway-failures](bugs/security/rate-refuses-user-after-gateway-failures.md): A user within its rate was refused after a gateway had failed
- [rate-refuses-user-within-it](bugs/security/rate-refuses-user-within-it.md): A user within its rate was refused when a gateway ended
- [read-only-script-denial-not-logged](bugs/security/read-only-script-denial-not-logged.md): A read user's write inside `EVAL_RO` was refused, but not logged or counted
- [read-role-exhausts-sessions](bugs/security/read-role-exhausts-sessions.md): The read role could displace the sessions of writers
- [read-role-locks-delay-writes](bugs/security/read-role-locks-delay-writes.md): Bug: read-role-locks-delay-writes
- [read-role-mark-overfills-batch](bugs/security/read-role-mark-overfills-batch.md): A reader's relayed calls could each get their whole batch
- [read-role-pauses-writes](bugs/security/read-role-pauses-writes.md): The read role could pause a group's writes for a fifth of the time
- [read-role-reports-false-load](bugs/security/read-role-reports-false-load.md): The read role could report any load
- [reader-finish-discards-intent](bugs/security/reader-finish-discards-intent.md): Bug: reader-finish-discards-intent
- [removal-stalls-cut-off-gateway](bugs/security/removal-stalls-cut-off-gateway.md): One command of a removed user failed all other users of a gateway that was cut off from the catalog
- [removed-node-admits-removed-user](bugs/security/removed-node-admits-removed-user.md): A removed catalog node served the live dashboard to users that were removed later
- [reports-credentials-reload-not-retried](bugs/security/reports-credentials-reload-not-retried.md): A failed reload of the credentials was not retried
- [restarted-standby-keeps-lifted-limits](bugs/security/restarted-standby-keeps-lifted-limits.md): A standby whose first run was repeated never lifted the primary's limits
- [restore-readmits-revoked-certificate](bugs/security/restore-readmits-revoked-certificate.md): A restored cluster accepted revoked certificates and removed built-in users
- [restore-widens-limits](bugs/security/restore-widens-limits.md): A restore widened limits that were set on the new cluster
- [revoked-serial-hits-other-authority](bugs/security/revoked-serial-hits-other-authority.md): The revocation of a certificate also refused that of another authority with the same serial number
- [route-bounds-show-other-keys](bugs/security/route-bounds-show-other-keys.md): The bounds of routes show keys outside a user's prefixes
- [script-denials-leave-no-trace](bugs/security/script-denials-leave-no-trace.md): A key that was denied within a script was neither logged nor counted
- [script-load-bypasses-rate](bugs/security/script-load-bypasses-rate.md): `SCRIPT LOAD` was outside a user's rate, and occupied all interpreters
- [stale-catalog-node-denies-feed](bugs/security/stale-catalog-node-denies-feed.md): A catalog node that lacked a new prefix denied its feed
- [standby-drops-own-limits](bugs/security/standby-drops-own-limits.md): A standby drops its own limits of a built-in user
- [standby-keeps-lifted-limits](bugs/security/standby-keeps-lifted-limits.md): A promoted standby kept limits and removals of built-in users that the primary had lifted
- [starting-gateway-serves-removed-user](bugs/security/starting-gateway-serves-removed-user.md): A gateway that started served removed users and revoked certificates
- [stress-read-role-occupies-interpreters](bugs/security/stress-read-role-occupies-interpreters.md): Scripts of the read role made those of writers fail
- [stuck-transaction-logs-key](bugs/security/stuck-transaction-logs-key.md): The warning about a stuck transaction held a user's key
- [throttled-user-holds-hot-key](bugs/security/throttled-user-holds-hot-key.md): A user beyond its rate held a hot key while it was throttled
- [tls-loopback-accepts-foreign-host](bugs/security/tls-loopback-accepts-foreign-host.md): An HTTPS listener on loopback accepted any `Host`
- [writer-displaces-sessions](bugs/security/writer-displaces-sessions.md): A writer within its rate displaces the sessions of other users

## bugs/storage

- [alternating-ttl-multiplies-tables](bugs/storage/alternating-ttl-multiplies-tables.md): Alternating permanent and expiring prefixes get a table for every four keys
- [cancellation-blames-disk](bugs/storage/cancellation-blames-disk.md): A cancellation after a forced recovery was logged as a full disk
- [catalog-checkpoint-exceeds-limit](bugs/storage/catalog-checkpoint-exceeds-limit.md): The catalog's history could outgrow its checkpoint
- [consensus-catalog-leader-stuck-disk](bugs/storage/consensus-catalog-leader-stuck-disk.md): consensus-catalog-leader-stuck-disk
- [consensus-failed-disk-stays-voter](bugs/storage/consensus-failed-disk-stays-voter.md): consensus-failed-disk-stays-voter
- [damaged-inode-stops-reads](bugs/storage/damaged-inode-stops-reads.md): A table with a damaged inode fails its reads, and its replica is never rebuilt
- [empty-layer-sheds-writes](bugs/storage/empty-layer-sheds-writes.md): An empty cache layer could count as full, and shed all writes
- [failed-checkpoints-block-deletes](bugs/storage/failed-checkpoints-block-deletes.md): Deletes wait while two of three checkpoints do not fit (open)
- [failed-snapshot-repeats-at-once](bugs/storage/failed-snapshot-repeats-at-once.md): A snapshot that did not fit was sent again at once
- [follower-with-smaller-disk-fills](bugs/storage/follower-with-smaller-disk-fills.md): A single follower filled its disk, and stayed down although its live data fitted
- [followers-fill-their-disks](bugs/storage/followers-fill-their-disks.md): A leader with more space filled both followers' disks, and the group never wrote again
- [full-disk-forgets-scrub-vote](bugs/storage/full-disk-forgets-scrub-vote.md): An outvoted replica that could not create `OUTVOTED` never tried again
- [full-disks-elect-no-leader](bugs/storage/full-disks-elect-no-leader.md): With a majority of unwritable logs, reads last only while the leader stays
- [full-follower-never-erases](bugs/storage/full-follower-never-erases.md): A follower without a free byte neither erased its store nor started again
- [full-leader-refuses-before-handover](bugs/storage/full-leader-refuses-before-handover.md): A leader whose disk fills fails all writes until it hands over
- [handoff-import-fills-disk](bugs/storage/handoff-import-fills-disk.md): An import filled its target's disks, and made the moving keys unreadable
- [large-read-mistaken-for-damage](bugs/storage/large-read-mistaken-for-damage.md): A large read that was not exactly one block would have discarded good stores
- [manifest-damage-reads-as-torn-end](bugs/storage/manifest-damage-reads-as-torn-end.md): Damage in the middle of the manifest deleted the newer tables
- [memory-of-partial-frames-and-queues](bugs/storage/memory-of-partial-frames-and-queues.md): Partial frames and the relay's queue were outside every budget
- [nested-use-blocks-close](bugs/storage/nested-use-blocks-close.md): An export that overlaps the close of its store could deadlock
- [outvoted-replica-leads-without-progress](bugs/storage/outvoted-replica-leads-without-progress.md): An outvoted replica led repeatedly for a voter that needed a snapshot
- [outvoted-wait-has-no-warning](bugs/storage/outvoted-wait-has-no-warning.md): `status` did not say why a group with an outvoted replica had no leader
- [quarantine-blocks-rebuild](bugs/storage/quarantine-blocks-rebuild.md): The quarantined tables of a damaged replica leave no space for its rebuild
- [review-unreadable-checkpoint-stops-catalog-node](bugs/storage/review-unreadable-checkpoint-stops-catalog-node.md): review-unreadable-checkpoint-stops-catalog-node
- [samples-miss-expired-records](bugs/storage/samples-miss-expired-records.md): The compactor samples only the middle of each block, and can miss all expired records
- [scans-of-large-values-exceed-budget](bugs/storage/scans-of-large-values-exceed-budget.md): Scans held a large value of every overlapping table, and exceeded a node's memory
- [scrub-majority-of-wrong-replicas](bugs/storage/scrub-majority-of-wrong-replicas.md): A diverged replica serves until the scrub reaches it, and two wrong replicas outvote a correct one
- [storage-concurrent-imports-fill-disk](bugs/storage/storage-concurrent-imports-fill-disk.md): Moves from several groups filled their target's disks
- [storage-deleted-large-values-stay](bugs/storage/storage-deleted-large-values-stay.md): Deleted large values between small records were never reclaimed
- [storage-move-of-importing-route-fills-disk](bugs/storage/storage-move-of-importing-route-fills-disk.md): A piece of a route that was still being imported passed the disk check, and filled its target
- [store-deletes-exhaust-disk-reserve](bugs/storage/store-deletes-exhaust-disk-reserve.md): Deletes on a low disk filled it completely, and the group never wrote again
- [store-long-keys-exceed-memory](bugs/storage/store-long-keys-exceed-memory.md): Long keys with a common prefix took four times the memory budget, and tripled the disk use
- [store-scan-cache-returns-deleted-keys](bugs/storage/store-scan-cache-returns-deleted-keys.md): Scans returned deleted keys after a route moved away and back
- [store-scrub-misses-damaged-filter](bugs/storage/store-scrub-misses-damaged-filter.md): The scrub missed damaged filters, indexes and cached blocks
- [store-scrub-stalls-at-ascending-keys](bugs/storage/store-scrub-stalls-at-ascending-keys.md): The scrub never ended a pass while time-ordered keys were written
- [stress-full-disk-manifest-panic](bugs/storage/stress-full-disk-manifest-panic.md): A node panicked if its disk was full when Pebble started its next manifest
- [stress-large-reads-exceed-memory](bugs/storage/stress-large-reads-exceed-memory.md): Many clients that read one large value took a leader to four times its memory budget
- [stress-many-imports-exceed-memory](bugs/storage/stress-many-imports-exceed-memory.md): A split of many pieces imported them all at once
- [throttle-misses-bursts-and-followers](bugs/storage/throttle-misses-bursts-and-followers.md): Bursts of writes, and a follower's backlog, passed the throttle
- [tier-passes-its-namespace](bugs/storage/tier-passes-its-namespace.md): A tier's step reached into the next namespace, and revealed deleted records
- [zero-size-file-system-refuses-writes](bugs/storage/zero-size-file-system-refuses-writes.md): A group on a file system that reports no size refuses every write

## bugs/testing

- [archived-clusters-use-fixed-ports](bugs/testing/archived-clusters-use-fixed-ports.md): archived-clusters-use-fixed-ports
- [audit-test-reads-a-queued-log](bugs/testing/audit-test-reads-a-queued-log.md): A test read the audit log before it was written
- [check-accepts-illegal-transactions](bugs/testing/check-accepts-illegal-transactions.md): Bug: check-accepts-illegal-transactions
- [check-approximates-unknown-writes](bugs/testing/check-approximates-unknown-writes.md): check-approximates-unknown-writes
- [check-fails-across-version-gap](bugs/testing/check-fails-across-version-gap.md): `workload run --check` fails at the first route change after a catalog's forced recovery
- [check-misses-repeated-unknown-write](bugs/testing/check-misses-repeated-unknown-write.md): Bug: check-misses-repeated-unknown-write
- [check-passes-order-without-seats](bugs/testing/check-passes-order-without-seats.md): `--check` passed an order without its seats
- [check-search-is-bounded](bugs/testing/check-search-is-bounded.md): Bug: check-search-is-bounded
- [checker-unknown-write-expires-early](bugs/testing/checker-unknown-write-expires-early.md): The checker's model let an unknown write expire a record early
- [closed-loop-keeps-failing](bugs/testing/closed-loop-keeps-failing.md): A slow closed loop keeps failing after one overload
- [departed-client-fails-others](bugs/testing/departed-client-fails-others.md): `TestSlowPipelineAppliesOnce` got "overloaded" because closed connections failed open ones
- [differential-expiry-tolerance](bugs/testing/differential-expiry-tolerance.md): The differential test failed on slow hosts, and then tolerated any difference of expiry times
- [gateway-tests-fail-when-starved](bugs/testing/gateway-tests-fail-when-starved.md): Tests of the gateway failed on a starved machine
- [heap-test-counts-earlier-tests](bugs/testing/heap-test-counts-earlier-tests.md): A memory test counted the heap of earlier tests
- [import-test-ignores-degraded-group](bugs/testing/import-test-ignores-degraded-group.md): A test of imports expected a piece on a group whose replica was still down
- [lookup-test-depends-on-the-anchor](bugs/testing/lookup-test-depends-on-the-anchor.md): A test of the checkout example depended on the choice of the anchor
- [model-fills-the-test-log](bugs/testing/model-fills-the-test-log.md): A model filled the disk with the log of `go test`
- [old-gateway-starves-a-script](bugs/testing/old-gateway-starves-a-script.md): A test of two releases required that a script of 0.2.0 does not starve
- [overload-test-counts-real-seconds](bugs/testing/overload-test-counts-real-seconds.md): A test of an overloaded gateway required a rate in real time
- [port-registry-depends-on-tmpdir](bugs/testing/port-registry-depends-on-tmpdir.md): Two runs of the tests took the same port
- [power-loss-never-partial](bugs/testing/power-loss-never-partial.md): The simulated cluster never lost a part of its unsynced writes
- [refusal-outlasts-its-test](bugs/testing/refusal-outlasts-its-test.md): `TestSlowPipelineAppliesOnce` got EOF on a slow host
- [sale-check-fails-shared-counters](bugs/testing/sale-check-fails-shared-counters.md): `--check` failed a correct run whose datasets shared some counters
- [sale-check-passes-partial-transaction](bugs/testing/sale-check-passes-partial-transaction.md): `--check` passed a partial transaction that was first read late
- [sale-workload-leaves-nodes-paused](bugs/testing/sale-workload-leaves-nodes-paused.md): `workload run` left nodes paused when its output closed
- [scheduler-tests-measure-the-host](bugs/testing/scheduler-tests-measure-the-host.md): Four tests asserted the scheduler's decisions after seconds of real time
- [stall-changes-the-input-of-two-tests](bugs/testing/stall-changes-the-input-of-two-tests.md): A stall of the host changed the input of two tests
- [standby-is-always-killed-too-early](bugs/testing/standby-is-always-killed-too-early.md): A test killed its standby too early for a slow host
- [start-ignores-unready-processes](bugs/testing/start-ignores-unready-processes.md): `cluster start` reported success although a process was not ready
- [terminal-test-fails-under-nohup](bugs/testing/terminal-test-fails-under-nohup.md): The test of a closed terminal failed under nohup
- [tests-that-became-weaker](bugs/testing/tests-that-became-weaker.md): Five tests had become weaker than the bugs that they were written for
- [timeout-and-delay-end-together](bugs/testing/timeout-and-delay-end-together.md): A test required that a timeout wins over a later timer
- [two-tests-race-a-real-deadline](bugs/testing/two-tests-race-a-real-deadline.md): Two tests had to finish a step before a real deadline
- [verdict-depends-on-the-host](bugs/testing/verdict-depends-on-the-host.md): Tests whose verdict depended on the host
- [workload-hides-failed-restart](bugs/testing/workload-hides-failed-restart.md): `workload run` did not say that a node stayed down
- [workload-merge-mixes-runs](bugs/testing/workload-merge-mixes-runs.md): `workload merge` combined the shards of different runs

## bugs/time

- [clock-accept-deletes-new-keys](bugs/time/clock-accept-deletes-new-keys.md): After a step back of the cluster time, a write with a future expiry deleted its key
- [clock-accept-stops-transactions](bugs/time/clock-accept-stops-transactions.md): After a step back of the cluster time, aborted IDs filled their table and stopped a group's transactions
- [core-one-groups-time-blocks-transactions](bugs/time/core-one-groups-time-blocks-transactions.md): core-one-groups-time-blocks-transactions
- [core-rebooted-group-with-stopped-clock-expires-early](bugs/time/core-rebooted-group-with-stopped-clock-expires-early.md): core-rebooted-group-with-stopped-clock-expires-early
- [core-restarts-set-cluster-time-back](bugs/time/core-restarts-set-cluster-time-back.md): core-restarts-set-cluster-time-back
- [first-command-expires-early](bugs/time/first-command-expires-early.md): A single MGET times out before its timeout
- [gateway-without-time-fails-resend](bugs/time/gateway-without-time-fails-resend.md): A crash failed the first write through a gateway without the cluster time
- [history-equal-ttl-partial-read](bugs/time/history-equal-ttl-partial-read.md): Bug: history-equal-ttl-partial-read
- [history-gateway-clock-lags](bugs/time/history-gateway-clock-lags.md): Bug: history-gateway-clock-lags
- [log-time-ahead-fails-transactions](bugs/time/log-time-ahead-fails-transactions.md): log-time-ahead-fails-transactions
- [move-after-step-back-expires-key](bugs/time/move-after-step-back-expires-key.md): After a step back of the cluster time, a move expires a key with a short TTL
- [paused-machines-expire-late](bugs/time/paused-machines-expire-late.md): paused-machines-expire-late
- [reboot-under-fast-clocks](bugs/time/reboot-under-fast-clocks.md): reboot-under-fast-clocks
- [restart-under-fast-clocks](bugs/time/restart-under-fast-clocks.md): restart-under-fast-clocks
- [review-fast-gateway-clock-blocks-transactions](bugs/time/review-fast-gateway-clock-blocks-transactions.md): Bug: review-fast-gateway-clock-blocks-transactions
- [review-fast-gateway-clock-deletes-keys](bugs/time/review-fast-gateway-clock-deletes-keys.md): Bug: review-fast-gateway-clock-deletes-keys
- [short-reboot-expires-early](bugs/time/short-reboot-expires-early.md): Keys expired up to 15 minutes early after a reboot of all machines under fast clocks
- [txn-lagging-anchor-expires-early](bugs/time/txn-lagging-anchor-expires-early.md): Bug: txn-lagging-anchor-expires-early

## bugs/transactions

- [aborted-move-keeps-transactions](bugs/transactions/aborted-move-keeps-transactions.md): The target of an aborted move kept the transactions that it had imported
- [colocation-delays-spread-of-seats](bugs/transactions/colocation-delays-spread-of-seats.md): A colocation of orders delayed the spread of their seats
- [commit-repeats-itself](bugs/transactions/commit-repeats-itself.md): Bug: commit-repeats-itself
- [exhausted-leader-blocks-deletes](bugs/transactions/exhausted-leader-blocks-deletes.md): A leader without space for its checkpoint refused deletes that its followers could reclaim
- [full-disk-refuses-read-locks](bugs/transactions/full-disk-refuses-read-locks.md): Bug: full-disk-refuses-read-locks
- [history-locks-stay-without-catalog](bugs/transactions/history-locks-stay-without-catalog.md): Bug: history-locks-stay-without-catalog
- [hot-keys-collapse-checkouts](bugs/transactions/hot-keys-collapse-checkouts.md): Checkouts timed out far below the capacity, depending on the names and the order of their hot keys
- [limits-lock-queue-starves-checkouts](bugs/transactions/limits-lock-queue-starves-checkouts.md): Prepares queued on a stock that was not locked
- [limits-many-clients-bypass-gates](bugs/transactions/limits-many-clients-bypass-gates.md): With many clients, an overload of checkouts lost most of its goodput
- [limits-resolves-starve-commits](bugs/transactions/limits-resolves-starve-commits.md): Above a stock's capacity, resolves took its whole group
- [loan-reuses-reported-revision](bugs/transactions/loan-reuses-reported-revision.md): A lent key received the revision that a failed transaction had reported
- [lock-holder-reads-expired-key](bugs/transactions/lock-holder-reads-expired-key.md): A get with `FlagLockHolder` returned a key that had been seen expired
- [new-clients-lock-the-stock](bugs/transactions/new-clients-lock-the-stock.md): After a cut, each new client locked the stock
- [operator-full-disk-blocks-new-address](bugs/transactions/operator-full-disk-blocks-new-address.md): operator-full-disk-blocks-new-address
- [ops-killed-start-blocks-stop](bugs/transactions/ops-killed-start-blocks-stop.md): A killed `cluster start` blocked both `start` and `stop`
- [outvoted-log-blocks-election](bugs/transactions/outvoted-log-blocks-election.md): An outvoted replica with the newest log blocked the election
- [overloaded-stock-loses-goodput](bugs/transactions/overloaded-stock-loses-goodput.md): A stock whose core is the limit can lose goodput in an overload
- [reports-unreachable-spare-blocks-replacement](bugs/transactions/reports-unreachable-spare-blocks-replacement.md): reports-unreachable-spare-blocks-replacement
- [resolvers-flood-a-hot-anchor](bugs/transactions/resolvers-flood-a-hot-anchor.md): On 200 groups, the resolvers took the stock's leader although it shed them
- [sale-transaction-backlog-unreported](bugs/transactions/sale-transaction-backlog-unreported.md): The scheduler did not see the backlog of transactions on several groups
- [short-deadlines-starve-snapshots](bugs/transactions/short-deadlines-starve-snapshots.md): Writers with short deadlines starved snapshots
- [slow-transaction-never-commits](bugs/transactions/slow-transaction-never-commits.md): A large transaction never committed on a slow machine
- [steps-decoded-five-times](bugs/transactions/steps-decoded-five-times.md): An overloaded stock failed more checkouts than on release 0.3.0
- [stress-cut-off-host-blocks-large-writes](bugs/transactions/stress-cut-off-host-blocks-large-writes.md): A host that was cut off blocked others' large writes
- [stress-large-metadata-blocks-rebuild](bugs/transactions/stress-large-metadata-blocks-rebuild.md): A group whose routes took over 64 MiB could never rebuild a replica
- [timed-out-checkout-stalls-sale](bugs/transactions/timed-out-checkout-stalls-sale.md): One checkout that times out stops all others for half a second
- [txn-claim-waits-for-shared-lock](bugs/transactions/txn-claim-waits-for-shared-lock.md): Bug: txn-claim-waits-for-shared-lock
- [txn-cli-drops-conditions](bugs/transactions/txn-cli-drops-conditions.md): `hollowbrook transaction` applied malformed files with another meaning
- [txn-conflict-gives-up-early](bugs/transactions/txn-conflict-gives-up-early.md): Bug: txn-conflict-gives-up-early
- [txn-dead-client-locks-outlast](bugs/transactions/txn-dead-client-locks-outlast.md): Bug: txn-dead-client-locks-outlast
- [txn-expire-refused-within-limits](bugs/transactions/txn-expire-refused-within-limits.md): Bug: txn-expire-refused-within-limits
- [txn-failure-reports-phantom-revision](bugs/transactions/txn-failure-reports-phantom-revision.md): Bug: txn-failure-reports-phantom-revision
- [txn-leader-probe-waits-for-lock](bugs/transactions/txn-leader-probe-waits-for-lock.md): A leader probe waited for a lock
- [txn-not-applied-stores-failure](bugs/transactions/txn-not-applied-stores-failure.md): Bug: txn-not-applied-stores-failure
- [txn-readers-starve-writer](bugs/transactions/txn-readers-starve-writer.md): Bug: txn-readers-starve-writer
- [txn-refused-below-pending-limit](bugs/transactions/txn-refused-below-pending-limit.md): Bug: txn-refused-below-pending-limit
- [txn-reservations-starve-transactions](bugs/transactions/txn-reservations-starve-transactions.md): Bug: txn-reservations-starve-transactions
- [txn-shop-empty-order-closes-sale](bugs/transactions/txn-shop-empty-order-closes-sale.md): An order of no tickets left the example's event sold out
- [txn-writers-starve-snapshot](bugs/transactions/txn-writers-starve-snapshot.md): Bug: txn-writers-starve-snapshot

## bugs/upgrades

- [backup-upgrade-replay-diverges](bugs/upgrades/backup-upgrade-replay-diverges.md): After an upgrade from format 1, the scrub erased a healthy replica
- [backup-upgrade-settings-ignored](bugs/upgrades/backup-upgrade-settings-ignored.md): After an upgrade from format 1, groups ignored new settings
- [feeds-of-format-4-do-not-open](bugs/upgrades/feeds-of-format-4-do-not-open.md): Formats had changed within cluster version 4
- [init-on-mixed-builds](bugs/upgrades/init-on-mixed-builds.md): `init` on catalog nodes of two builds started at cluster version 3
- [large-del-repeat-is-refused](bugs/upgrades/large-del-repeat-is-refused.md): After the upgrade from 0.1.0, the repeat of a large idempotent DEL was refused as another command
- [new-group-serves-at-old-version](bugs/upgrades/new-group-serves-at-old-version.md): New clusters and groups served by the rules of an earlier version
- [operator-upgrade-fails-running-backup](bugs/upgrades/operator-upgrade-fails-running-backup.md): A rolling upgrade made a running backup fail
- [operator-upgrade-repeat-refused](bugs/upgrades/operator-upgrade-repeat-refused.md): After the upgrade, the repeat of an IDEMPOTENT command with GETEX PERSIST was refused
- [previous-release-keeps-declaration](bugs/upgrades/previous-release-keeps-declaration.md): A declaration lost writes in a group with replicas of release 0.1.0 (partly open)
- [silent-spare-ends-rollback](bugs/upgrades/silent-spare-ends-rollback.md): The cluster version rises beside a cut-off spare of the previous build
- [upgrade-deletes-range](bugs/upgrades/upgrade-deletes-range.md): The upgrade deleted a range whose move a forced catalog had lost
- [upgrade-previous-build-not-refused](bugs/upgrades/upgrade-previous-build-not-refused.md): upgrade-previous-build-not-refused
- [version-step-waits-silently](bugs/upgrades/version-step-waits-silently.md): A full disk held back the cluster version, and `status` did not say so
