package controller

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A checkpoint file and a snapshot have the same format: a CRC-32 of the rest, the format version,
// both 32-bit little-endian, and a [pb.CatalogCheckpoint].
const (
	checkpointFormatVersion = 1
	checkpointHeaderSize    = 8
	maxCheckpointSize       = 2<<30 - 1

	checkpointFile = "checkpoint"
	writingFile    = "checkpoint.writing"
	restoringFile  = "checkpoint.restoring"
)

var errDamagedCheckpoint = errors.New("the catalog checkpoint is damaged")

func encodeCheckpoint(position statemachine.Position, image *pb.CatalogImage) ([]byte, error) {
	header := binary.LittleEndian.AppendUint32(make([]byte, 4), checkpointFormatVersion)
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(header,
		&pb.CatalogCheckpoint{Index: position.Index, Term: position.Term, Membership: position.Membership, Image: image})
	if err == nil {
		binary.LittleEndian.PutUint32(encoded, crc32.ChecksumIEEE(encoded[4:]))
	}
	return encoded, err
}

func decodeCheckpoint(encoded []byte) (*catalog.State, statemachine.Position, error) {
	if len(encoded) < checkpointHeaderSize || binary.LittleEndian.Uint32(encoded) != crc32.ChecksumIEEE(encoded[4:]) {
		return nil, statemachine.Position{}, errDamagedCheckpoint
	}
	if version := binary.LittleEndian.Uint32(encoded[4:]); version != checkpointFormatVersion {
		return nil, statemachine.Position{},
			fmt.Errorf("the catalog checkpoint has format version %d, but this build reads version %d", version,
				checkpointFormatVersion)
	}
	checkpoint := &pb.CatalogCheckpoint{}
	if err := proto.Unmarshal(encoded[checkpointHeaderSize:], checkpoint); err != nil {
		return nil, statemachine.Position{}, err
	}
	state, err := catalog.Restore(checkpoint.Image)
	return state, statemachine.Position{
		Index: checkpoint.Index, Term: checkpoint.Term, Membership: checkpoint.Membership,
	}, err
}

// stateMachine keeps the catalog in memory and checkpoints it to one file.
type stateMachine struct {
	controller *Controller
	fs         vfs.FS
	directory  string
	state      *catalog.State
	applied    statemachine.Position

	isCheckpointing atomic.Bool
	// commitMutex orders the replacements of the checkpoint file.
	commitMutex sync.Mutex
	durable     atomic.Pointer[statemachine.Position]
}

// openStateMachine loads the checkpoint. Without an intact one the state is empty, and the replica
// restores it from its log or a peer.
func openStateMachine(controller *Controller, directory string) (*stateMachine, error) {
	m := &stateMachine{controller: controller, fs: controller.config.FS, directory: directory, state: catalog.NewState()}
	if err := m.fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(m.fs, m.fs.PathDir(directory)); err != nil {
		return nil, err
	}
	switch err := m.loadCheckpoint(); {
	case errors.Is(err, errDamagedCheckpoint), errors.Is(err, wal.ErrDamaged):
		controller.config.Logger.Error("ignoring a damaged checkpoint", "directory", directory, "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	m.durable.Store(new(m.applied))
	return m, nil
}

func (m *stateMachine) loadCheckpoint() error {
	file, err := m.fs.Open(m.fs.PathJoin(m.directory, checkpointFile))
	if err != nil {
		return err
	}
	// A limit would make a larger, intact file count as damaged.
	encoded, err := io.ReadAll(io.NewSectionReader(wal.NewDamageReader(file), 0, math.MaxInt64))
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	state, position, err := decodeCheckpoint(encoded)
	if err != nil {
		return err
	}
	m.state = state
	m.applied = position
	// The previous process may have been killed between its rename and its sync.
	return durable.SyncDirectory(m.fs, m.directory)
}

func (m *stateMachine) DurablePosition() statemachine.Position { return *m.durable.Load() }

func (m *stateMachine) Apply(entry statemachine.Entry) error {
	m.applied = entry.Position
	if len(entry.Data) == 0 {
		if done, ok := entry.Tag.(resultFunc); ok {
			done(nil, nil)
		}
		return nil
	}
	return m.controller.applyCommand(entry)
}

// captureState returns a function that encodes the state of this moment on any executor.
func (m *stateMachine) captureState() func() ([]byte, error) {
	position := m.applied
	buildImage := m.state.Capture()
	return func() ([]byte, error) { return encodeCheckpoint(position, buildImage()) }
}

func (m *stateMachine) RequestCheckpoint() {
	if m.applied.Index <= m.DurablePosition().Index || m.isCheckpointing.Swap(true) {
		return
	}
	position := m.applied
	encode := m.captureState()
	m.controller.disk.Submit(func() {
		encoded, err := encode()
		if err == nil {
			err = m.stageFile(writingFile, encoded)
		}
		if err == nil {
			err = m.commitFile(writingFile, position)
		}
		if err == nil {
			m.isCheckpointing.Store(false)
			return
		}
		m.controller.config.Logger.Error("cannot write the checkpoint", "error", err)
		m.controller.disk.After(timing.HeartbeatInterval, func() { m.isCheckpointing.Store(false) })
	})
}

func (m *stateMachine) stageFile(name string, contents []byte) error {
	return durable.WriteFile(m.fs, m.fs.PathJoin(m.directory, name), contents)
}

// commitFile makes a staged file the checkpoint, unless a newer one exists.
func (m *stateMachine) commitFile(name string, position statemachine.Position) error {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if name == writingFile && position.Index <= m.DurablePosition().Index {
		return nil
	}
	if err := m.fs.Rename(m.fs.PathJoin(m.directory, name), m.fs.PathJoin(m.directory, checkpointFile)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(m.fs, m.directory); err != nil {
		return err
	}
	m.durable.Store(&position)
	return nil
}

func (m *stateMachine) OpenSnapshot() (statemachine.SnapshotReader, error) {
	return &snapshotReader{position: m.applied, encode: m.captureState()}, nil
}

// snapshotReader encodes at its first Read, off the controller's executor.
type snapshotReader struct {
	position statemachine.Position
	encode   func() ([]byte, error)
	reader   *bytes.Reader
}

func (r *snapshotReader) Position() statemachine.Position { return r.position }
func (*snapshotReader) Close() error                      { return nil }

func (r *snapshotReader) Read(buffer []byte) (int, error) {
	if r.reader == nil {
		encoded, err := r.encode()
		if err != nil {
			return 0, err
		}
		r.reader = bytes.NewReader(encoded)
	}
	return r.reader.Read(buffer)
}

func (m *stateMachine) BeginRestore(position statemachine.Position) (statemachine.SnapshotWriter, error) {
	return &snapshotWriter{machine: m, position: position}, nil
}

type snapshotWriter struct {
	machine  *stateMachine
	position statemachine.Position
	encoded  []byte
	state    *catalog.State
}

func (w *snapshotWriter) Write(part []byte) (int, error) {
	if len(w.encoded)+len(part) > maxCheckpointSize {
		return 0, fmt.Errorf("the catalog snapshot exceeds %d bytes", maxCheckpointSize)
	}
	w.encoded = append(w.encoded, part...)
	return len(part), nil
}

func (w *snapshotWriter) Finish() error {
	state, position, err := decodeCheckpoint(w.encoded)
	if err != nil {
		return err
	}
	if position.Index != w.position.Index {
		return fmt.Errorf("the catalog snapshot is at index %d, but was announced at %d", position.Index, w.position.Index)
	}
	w.state = state
	return w.machine.stageFile(restoringFile, w.encoded)
}

func (w *snapshotWriter) Install() error {
	m := w.machine
	if err := m.commitFile(restoringFile, w.position); err != nil {
		return err
	}
	m.state = w.state
	m.applied = w.position
	m.controller.publishCheckpoint()
	return nil
}

// Abort leaves the staged file, which the next restore overwrites.
func (*snapshotWriter) Abort() {}
