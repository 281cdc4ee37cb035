// Package replication runs one replica of a Raft group for any [statemachine.StateMachine].
//
// A process calls [Bootstrap] once when its group is created, then [Open] and [Replica.Start] on
// every start. The package guarantees:
//
//   - An entry is applied only after a majority has synced it to disk. Every replica applies the
//     same entries in the same order.
//   - Each proposal gets exactly one outcome: applied, certainly dropped, or unknown.
//   - A replica cannot tell an old disk from a current one, so it is suspect after every start: it
//     votes only for a log that is at least as new as every member's, until it has applied an entry
//     of a later term. No acknowledged entry is lost unless a majority of the disks lose data.
//   - An empty directory never creates a group.
//   - A group of three demotes a voter that stays silent, so that either other one can restart.
//
// A replica runs on four serial executors: one steps Raft and never writes to disk, one syncs the
// log, one streams snapshots, and the caller's applies entries. [Replica] only connects its parts: open.go
// builds them, and driver.go passes each event to them. The rules without I/O are in the packages
// election, membership and recovery, and only raftadapter steps Raft. See journal/design/recovery.md,
// journal/design/demotion.md and journal/design/failover.md for the reasoning.
package replication
