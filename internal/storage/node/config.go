package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
)

// Bounds of [Config.MemoryBudget].
const (
	DefaultMemoryBudget = 512 << 20
	MinMemoryBudget     = 256 << 20
)

// Config describes one storage process.
type Config struct {
	serverconfig.Config
	// MemoryBudget is the process's memory in bytes, from which caches and queues are sized.
	// The default is DefaultMemoryBudget.
	MemoryBudget int64
	// CapacityLimit is an artificial limit in 128-byte puts per second; 0 is none. It lets functional
	// tests and the demo overload a group on a small machine. It is off because it only lowers
	// throughput, and it must stay off for any measurement. See journal/design/admission.md.
	CapacityLimit int
	// BackupRoots is the only locations, with those below them, at which the node writes and reads backups.
	BackupRoots []objectstore.Store
	// NewInterpreter, unless nil, returns the [datapath.Config.Interpreter] of a replica.
	NewInterpreter func(platform.Platform) semantics.Interpreter
	// ReadsShareWrites is [datapath.Config.ReadsShareWrites].
	ReadsShareWrites bool
	// ScrubInterval is [scrub.Config.RoundInterval]. Fault tests set it, to compare the replicas often.
	ScrubInterval time.Duration
	// TableChunkBytes, unless 0, is [handoff.TableConfig.ChunkBytes], and makes every span that has records move by
	// files. Fault tests set it, because their spans are small.
	TableChunkBytes int
}

// applyDefaults returns the validated configuration with its defaults.
func (c Config) applyDefaults() (Config, error) {
	c.MemoryBudget = cmp.Or(c.MemoryBudget, DefaultMemoryBudget)
	switch {
	case c.MemoryBudget < MinMemoryBudget:
		return c, fmt.Errorf("memory budget of %d bytes is below the minimum of %d", c.MemoryBudget, MinMemoryBudget)
	case c.CapacityLimit < 0:
		return c, fmt.Errorf("capacity limit %d is negative", c.CapacityLimit)
	}
	if c.NewInterpreter == nil {
		c.NewInterpreter = func(platform.Platform) semantics.Interpreter { return nil }
	}
	err := c.ApplyDefaults()
	return c, err
}
