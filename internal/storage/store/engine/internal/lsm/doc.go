// Package lsm is the set of immutable sorted tables that holds a store's records: their order, their manifest, and an
// iterator over them. It starts no goroutine and no merge. Its caller fills every table, and decides what to merge.
//
// The directory has Pebble's format: its tables, its manifest and its markers. Pebble and this package therefore open
// each other's directories without a migration, until [DB.AddPending] is used. Only this package cuts a span from some
// of the overlapping tables, which is what a tiered merge needs.
//
// It guarantees:
//
//   - A change is atomic, and durable when it returns nil. After an error, a crash leaves the tables of before or
//     after it, and the next change starts from those of before.
//   - The files of a [Version] stay until it is released.
//   - Damage gives [ErrCorrupt], never a wrong pair. Damage that leaves no later record of the manifest intact looks
//     like a torn write, and gives the tables before an earlier change.
package lsm

import "errors"

var (
	// ErrCorrupt reports a damaged or missing file.
	ErrCorrupt = errors.New("damaged file")
	// ErrSuperseded reports a merge whose inputs were cut or removed while it ran.
	ErrSuperseded = errors.New("the inputs of the merge have changed")
)
