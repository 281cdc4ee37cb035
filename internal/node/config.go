package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/platform"
	"github.com/hollowbrook/hollowbrook/internal/replication"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

// Bounds of [Config.MemoryBudget].
const (
	DefaultMemoryBudget = 512 << 20
	MinMemoryBudget     = 128 << 20
)

// Config describes one storage process.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	FS       vfs.FS
	// Directory holds the node's identity, log and data. It is created if it does not exist.
	Directory string
	// Name identifies the node in its cluster, also after its directory has been emptied.
	Name          string
	ListenAddress string
	// AdvertiseAddress is where other processes reach the node. The default is ListenAddress.
	AdvertiseAddress string
	// Host and Zone are the failure domains that the catalog places replicas by.
	Host, Zone string
	// Endpoints are the addresses of catalog nodes.
	Endpoints []string
	// Version is the software version that the node reports.
	Version string
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// MemoryBudget is the process's memory in bytes, from which caches and queues are sized.
	// The default is DefaultMemoryBudget.
	MemoryBudget int64
	// CapacityLimit is an artificial limit in 128-byte puts per second; 0 is none. It lets functional
	// tests and the demo overload a group on a small machine. It is off because it only lowers
	// throughput, and it must stay off for any measurement. See journal/admission.md.
	CapacityLimit int
	// HoldBlindPuts makes an unconditional put to a moving span wait until its interval is imported,
	// as all other operations do. It saves nothing but the import's check for newer keys, and is off
	// because it lengthens the pause of a moving span. Turn it on only to compare the two. See
	// journal/blind-puts.md.
	HoldBlindPuts bool
	// LogLimits bounds the Raft log. Its zero fields select defaults.
	LogLimits replication.Limits
	// OnFailure, if set, receives each error that stops the replica, which the node then restarts.
	OnFailure func(error)
}

// applyDefaults returns the validated configuration with its defaults.
func (c Config) applyDefaults() (Config, error) {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.MemoryBudget = cmp.Or(c.MemoryBudget, DefaultMemoryBudget)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Registerer == nil {
		c.Registerer = prometheus.NewRegistry()
	}
	switch {
	case c.Name == "" || c.Directory == "" || c.ListenAddress == "":
		return c, fmt.Errorf("name %q, directory %q and listen address %q must not be empty", c.Name, c.Directory, c.ListenAddress)
	case len(c.Endpoints) == 0:
		return c, errors.New("at least one catalog endpoint is required")
	case c.MemoryBudget < MinMemoryBudget:
		return c, fmt.Errorf("memory budget of %d bytes is below the minimum of %d", c.MemoryBudget, MinMemoryBudget)
	case c.CapacityLimit < 0:
		return c, fmt.Errorf("capacity limit %d is negative", c.CapacityLimit)
	}
	return c, nil
}
