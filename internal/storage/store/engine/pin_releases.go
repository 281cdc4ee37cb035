package engine

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxReleasedPinCount is how many releases are remembered, for markers that apply after them, or again.
const maxReleasedPinCount = 64

// getReleasesPath names a copy of the released IDs. Its loss or damage only keeps a pin until its lease ends.
func (p *pinSet) getReleasesPath() string {
	return p.engine.config.FS.PathJoin(p.engine.config.Directory, "released-pins")
}

func (p *pinSet) loadReleases() {
	file, err := p.engine.config.FS.Open(p.getReleasesPath())
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	encoded, _ := io.ReadAll(io.LimitReader(file, 8*maxReleasedPinCount))
	for reader := wire.NewReader(encoded); len(reader.Rest()) >= 8; {
		p.released = append(p.released, PinID(reader.Fixed64()))
	}
}

func (p *pinSet) saveReleases() error {
	if err := p.engine.BeginUse(); err != nil {
		return err
	}
	defer p.engine.EndUse()
	var encoded []byte
	p.mutex.Lock()
	for _, id := range p.released {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(id))
	}
	p.mutex.Unlock()
	config := p.engine.config
	file, err := config.FS.Create(p.getReleasesPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(config.FS, config.Directory))
}

func (p *pinSet) isReleased(id PinID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.released, id)
}

// ReleasePin removes the pin id, or keeps the engine from making it. It never blocks on the disk.
func (e *Engine) ReleasePin(id PinID) {
	p := &e.pins
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.released, id) {
		p.released = append(p.released[max(len(p.released)+1-maxReleasedPinCount, 0):], id)
		p.engine.remover.Submit(func() {
			if err := p.saveReleases(); err != nil && !errors.Is(err, ErrClosed) {
				e.config.Logger.Warn("recording the release of a pin failed", "pin", id, "error", err)
			}
		})
	}
	p.discard(id)
}
