package replication

import "github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"

// The former names of the types of package statemachine.
type (
	Position       = statemachine.Position
	Entry          = statemachine.Entry
	StateMachine   = statemachine.StateMachine
	SnapshotReader = statemachine.SnapshotReader
	SnapshotWriter = statemachine.SnapshotWriter
)

// ErrBusy is [statemachine.ErrBusy].
var ErrBusy = statemachine.ErrBusy
