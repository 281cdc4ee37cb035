package engine

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// newDisk lets direct reads use the descriptors that the lookup index would have for further tables.
func (e *Engine) newDisk() *blockio.Disk {
	return blockio.NewDisk(blockio.Config{
		GetTime: e.config.Platform.Monotonic,
		GetDescriptorLimit: func() int {
			return platform.TableDescriptors.Limit(math.MaxInt32)*3/4 - e.database.lookupIndex.GetStats().TableCount
		},
	})
}

// wrapTable returns the handle through which the lookup index reads file, the table name.
func (e *Engine) wrapTable(name string, file vfs.File) vfs.File {
	return e.disk.NewFile(file, e.readAhead.watchFile(name, file))
}
