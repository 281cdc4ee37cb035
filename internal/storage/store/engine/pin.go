package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// PinLease is how long a pin stays after its last use, or after the store has opened.
	PinLease = 10 * time.Minute
	// maxPinCount bounds the old versions that stay on the disk. One more displaces the least recently used.
	maxPinCount = 4
	// temporaryPinSuffix marks a directory that is being created or removed.
	temporaryPinSuffix = ".tmp"
)

// ErrNoPin reports that the replica has not made the pin yet, never will, or has removed it.
var ErrNoPin = errors.New("this replica does not have the pin")

// PinID identifies an entry, and the pins that replicas make of the state after it. It is not 0.
type PinID uint64

func (id PinID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// pin is the database at a marker: a directory of hard links, which survives restarts, compactions and
// the installation of a snapshot.
type pin struct {
	directory string
	// lastUse is in monotonic time. The mutex of the pinSet guards it.
	lastUse time.Duration
	// initialWritableBytes is that of the disk when the store made or found the pin.
	initialWritableBytes int64

	// mutex is held to use the fields below.
	mutex sync.Mutex
	// version is loaded at the first use. disk stays where the last read has ended, so that the next page needs no seek.
	version  *lsm.Version
	disk     diskReader
	isClosed bool
	// attachment is [PinReader.Attachment].
	attachment any
}

// pinSet is the pins of a store. Its mutex is never held while another is taken.
type pinSet struct {
	engine *Engine

	mutex    sync.Mutex
	byID     map[PinID]*pin
	released []PinID // Oldest first.
	// closing is the discarded pins that the remover has not closed yet.
	closing []*pin
}

func (p *pinSet) newPin(directory string) *pin {
	return &pin{
		directory: directory, lastUse: p.engine.config.Platform.Monotonic(),
		initialWritableBytes: p.engine.diskSpace.Load().writableBytes,
	}
}

func getPinRoot(config Config) string { return config.FS.PathJoin(config.Directory, "pins") }

func (p *pinSet) getRoot() string { return getPinRoot(p.engine.config) }

// load finds the pins of earlier runs, and removes the directories that they left unfinished.
func (p *pinSet) load(e *Engine) error {
	p.engine = e
	p.byID = map[PinID]*pin{}
	fs := e.config.FS
	if err := errors.Join(fs.MkdirAll(p.getRoot(), 0o700), durable.SyncDirectory(fs, e.config.Directory)); err != nil {
		return err
	}
	p.loadReleases()
	names, err := fs.List(p.getRoot())
	for _, name := range names {
		directory := fs.PathJoin(p.getRoot(), name)
		if id, parseErr := strconv.ParseUint(name, 16, 64); parseErr == nil && !p.isReleased(PinID(id)) {
			p.byID[PinID(id)] = p.newPin(directory)
		} else {
			err = errors.Join(err, durable.RemoveDirectory(fs, directory))
		}
	}
	return err
}

// create pins the database as id, unless id is 0. The caller holds diskMutex. A failure costs only
// this replica's copy of the pin.
func (p *pinSet) create(id PinID) {
	if id == 0 || p.isReleased(id) {
		return
	}
	config := p.engine.config
	directory := config.FS.PathJoin(p.getRoot(), id.String())
	if _, err := config.FS.Stat(directory); err == nil {
		return // A replica that is rebuilt from its log applies the marker again.
	}
	version := p.engine.database.Acquire()
	defer version.Release()
	pinned := version.Narrow(layout.ReplicatedKeys) // No backup reads blobs, whose space the disk may need.
	defer pinned.Release()
	err := pinned.Link(config.FS, directory+temporaryPinSuffix)
	if err == nil {
		err = config.FS.Rename(directory+temporaryPinSuffix, directory)
	}
	if err == nil {
		err = durable.SyncDirectory(config.FS, p.getRoot())
	}
	if err != nil {
		err = errors.Join(err, config.FS.RemoveAll(directory+temporaryPinSuffix))
		config.Logger.Warn("creating a pin failed", "pin", id, "error", err)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.byID) >= maxPinCount {
		p.discard(slices.MinFunc(p.listIDs(), func(a, b PinID) int { return int(p.byID[a].lastUse - p.byID[b].lastUse) }))
	}
	p.byID[id] = p.newPin(directory)
	if slices.Contains(p.released, id) {
		p.discard(id)
	}
}

func (p *pinSet) listIDs() []PinID { return slices.Sorted(maps.Keys(p.byID)) }

// expire discards the pins whose lease has ended, or for which the disk will soon be low: a backup must fail
// before the group's writes do. The margin is the base reserve, or half of what was writable if that is less.
// Blobs are deleted first, so their space counts as writable.
func (p *pinSet) expire() {
	config := p.engine.config
	space := p.engine.diskSpace.Load()
	blobBytes := max(p.engine.getStoredBlobBytes()-space.getMinBlobDeletion(), 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range p.listIDs() {
		margin := min(2*space.deleteReserve, p.byID[id].initialWritableBytes/2)
		lacksSpace := space.writableBytes < margin-blobBytes || p.engine.isDiskFull()
		if lacksSpace || config.Platform.Monotonic()-p.byID[id].lastUse > PinLease {
			config.Logger.Warn("removing a pin that was not released", "pin", id, "disk_full", lacksSpace)
			p.discard(id)
		}
	}
}

// discard forgets the pin id, if it exists, and removes its files later. The caller holds the mutex.
func (p *pinSet) discard(id PinID) {
	discarded := p.byID[id]
	if discarded == nil {
		return
	}
	delete(p.byID, id)
	p.closing = append(p.closing, discarded)
	p.engine.remover.Submit(func() {
		if err := p.removeFiles(discarded); err != nil && !errors.Is(err, ErrClosed) {
			p.engine.config.Logger.Warn("removing a pin failed", "pin", id, "error", err)
		}
	})
}

func (p *pinSet) removeFiles(removed *pin) error {
	e := p.engine
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	removed.close()
	p.mutex.Lock()
	p.closing = slices.DeleteFunc(p.closing, func(other *pin) bool { return other == removed })
	p.mutex.Unlock()
	fs := e.config.FS
	directory := removed.directory + temporaryPinSuffix
	// After the rename is durable, a crash cannot leave a pin with a part of its files.
	if err := errors.Join(fs.Rename(removed.directory, directory), durable.SyncDirectory(fs, p.getRoot())); err != nil {
		return err
	}
	names, err := fs.List(directory)
	pacer := e.newRemovalPacer()
	for _, name := range names {
		err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		pacer.pause()
	}
	return errors.Join(err, fs.Remove(directory))
}

// close closes the open pins, and keeps their files. The caller holds useMutex exclusively.
func (p *pinSet) close() {
	p.mutex.Lock()
	pins := slices.AppendSeq(slices.Clone(p.closing), maps.Values(p.byID))
	p.mutex.Unlock()
	for _, open := range pins {
		open.close()
	}
}

func (p *pin) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.disk.close() // The read that met an error has returned it.
	p.isClosed = true
}

// startPin starts the checkpoint that becomes the pin id, unless id is 0. The caller holds the mutex.
func (e *Engine) startPin(id PinID) {
	if id == 0 {
		return
	}
	e.startCheckpoint()
	if e.checkpoint != nil {
		e.checkpoint.pinID = id
	}
}
