// Package engine keeps the ordered records of one replicated state machine, its [Owner], in memory and on the disk. It
// knows storage keys only through package layout, and nothing of operations, routes or transactions.
//
// It guarantees:
//
//   - A read sees the records as they were after one whole entry.
//   - After a crash, the records and the owner's metadata are exactly those of one entry, at or after the last
//     [Engine.DurablePosition]. The owner's log supplies the rest.
//   - A record stays until an entry deletes it, or until the [RemovalRule] of a checkpoint permits its removal.
//   - Damaged files give [ErrCorrupt], never a wrong record. A failed write to the disk is repeated and loses nothing.
//
// The interface has five parts:
//
//	Write       [Writer], and [TableBuilder] for whole files
//	Read        [Reader] for single keys, [Loader] for batches of them, [View] for a span
//	Checkpoint  [Engine.RequestCheckpoint], [Engine.OpenSnapshot], [Engine.BeginRestore]
//	Pin         [Writer.PreparePin], [Engine.ReadPin], [Engine.ReleasePin]
//	Health      status.go, size.go, verify.go, corruption.go and [Engine.KeepWarm]
//
// They are concrete types, because a call through a Go interface would move each operation's record to the heap.
//
// The caller's obligations, in order:
//
//  1. Call [Open], then [Engine.Start].
//  2. Surround each use of a Writer, Reader, Loader or View with [Engine.BeginUse] and [Engine.EndUse].
//  3. Hold [Config.Mutex] exclusively for a whole entry, and shared for the calls of a read that say so. The other
//     calls of a read may block on the disk, and must not delay the log.
//  4. Call [Engine.Close], with no lock held.
//
// Writes go to a write-back cache. A checkpoint freezes that at one entry, and adds it to the tables together with the
// metadata. The compactor merges the tables, and writes are throttled by its backlog.
package engine
