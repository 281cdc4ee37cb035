package replication

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// ledger is the state of testMachine: the data of every proposal, in order.
type ledger struct {
	Position statemachine.Position
	Values   []string
}

func (l ledger) clone() ledger { return ledger{l.Position, slices.Clone(l.Values)} }

// testMachine is the state machine and observer of one run of a replica.
type testMachine struct {
	node      *testNode
	state     ledger
	isBusy    bool
	openCount int // Of snapshot readers and writers.

	lacksSnapshotSpace  bool
	failedSnapshotCount int
	// announced has the data of each call of Preload.
	announced map[statemachine.EntryID]string
}

func (m *testMachine) DurablePosition() statemachine.Position { return m.node.checkpoint.Position }
func (m *testMachine) RequestCheckpoint()                     { m.node.checkpoint = m.state.clone() }

func (m *testMachine) Apply(entry statemachine.Entry) error {
	if m.isBusy {
		return statemachine.ErrBusy
	}
	m.node.group.checker.recordApplied(m.state, entry)
	m.state.Position = entry.Position
	if len(entry.Data) > 0 {
		m.state.Values = append(m.state.Values, string(entry.Data))
	}
	if write, isProposer := entry.Tag.(*testWrite); isProposer {
		m.node.group.checker.recordOutcome(write, entry, nil)
	}
	return nil
}

func (m *testMachine) HandleLeadership(leadership Leadership) {
	m.node.leadership = leadership
	m.node.group.checker.recordLeadership(m.node.id, leadership)
}

// HandleFailure restarts the node after errDeclaredMemberRuns, with the delay of a server.
func (m *testMachine) HandleFailure(err error) {
	m.node.failure = err
	if !errors.Is(err, errDeclaredMemberRuns) {
		return
	}
	m.node.group.world.After(time.Second, func() {
		if m.node.machine == m && m.node.isRunning() {
			m.node.restart()
		}
	})
}

type testSnapshotReader struct {
	*bytes.Reader
	machine  *testMachine
	position statemachine.Position
}

func (s testSnapshotReader) Position() statemachine.Position { return s.position }

func (s testSnapshotReader) Close() error {
	s.machine.openCount--
	return nil
}

func (m *testMachine) OpenSnapshot() (statemachine.SnapshotReader, error) {
	encoded, err := json.Marshal(m.node.checkpoint)
	m.openCount++
	return testSnapshotReader{bytes.NewReader(encoded), m, m.node.checkpoint.Position}, err
}

type testSnapshotWriter struct {
	bytes.Buffer
	machine *testMachine
	staged  ledger
}

func (m *testMachine) BeginRestore(statemachine.Position) (statemachine.SnapshotWriter, error) {
	m.openCount++
	return &testSnapshotWriter{machine: m}, nil
}

func (s *testSnapshotWriter) Finish() error {
	if s.machine.lacksSnapshotSpace {
		s.machine.failedSnapshotCount++
		return syscall.ENOSPC
	}
	return json.Unmarshal(s.Bytes(), &s.staged)
}

func (s *testSnapshotWriter) Abort() { s.machine.openCount-- }

func (s *testSnapshotWriter) Install() error {
	if s.machine.isBusy {
		return statemachine.ErrBusy
	}
	s.machine.openCount--
	s.machine.state = s.staged
	s.machine.node.checkpoint = s.staged.clone()
	return nil
}
