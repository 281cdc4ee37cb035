// Package bulk copies large streams between nodes, as fast as the latency of their clients permits.
//
// A [Sender] divides a stream into checksummed chunks, and a [Receiver] joins them. Both leave the framing to their
// caller: package replication pushes snapshots with them, and a [Service] lets one node pull a stream from another.
// All copies of a node share one [Pacer].
//
// A stream arrives whole and in order, or its copy fails. A failed copy is not resumed.
package bulk
