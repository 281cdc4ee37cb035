// Package faulttest holds the deterministic fault tests of whole clusters: the production node,
// controller and client engine on the simulated clock and network of package simworld, with disks
// that lose unsynced writes.
//
// Every test records what its clients sent and received, and ends with the same checks: the history
// is strictly serializable, no two groups ever served one key, every handoff has ended, and the groups agree
// with the catalog. After transactions, no intent or commit record may remain. A seed reproduces a run:
//
//	go test ./internal/testing/faulttest -run TestRandomFaults -v -args -first-seed 1234 -seeds 1 -trace
//
// The tests are excluded from builds with the race detector: a world runs in one goroutine, and the
// detector makes it ten times slower.
package faulttest
