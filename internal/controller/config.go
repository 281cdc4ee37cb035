package controller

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

// Config describes one catalog process.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	FS       vfs.FS
	// Directory holds the node's identity, log and checkpoint. It is created if it does not exist.
	Directory string
	// Name identifies the node in its cluster, also after its directory has been emptied.
	Name          string
	ListenAddress string
	// AdvertiseAddress is where other processes reach the node. The default is ListenAddress.
	AdvertiseAddress string
	// Host and Zone are the node's failure domains.
	Host, Zone string
	// Endpoints are the addresses of catalog nodes. They may include this node's.
	Endpoints []string
	// Version is the software version that the node reports.
	Version string
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// LogLimits overrides the defaults, which suit the catalog's small entries.
	LogLimits replication.Limits
	// OnFailure, if set, receives an error that has stopped the replica. The process should exit.
	OnFailure func(error)
}

// applyDefaults returns the validated configuration with its defaults.
func (c Config) applyDefaults() (Config, error) {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.LogLimits.SegmentBytes = cmp.Or(c.LogLimits.SegmentBytes, 2<<20)
	c.LogLimits.CheckpointBytes = cmp.Or(c.LogLimits.CheckpointBytes, 8<<20)
	c.LogLimits.RetainedBytes = cmp.Or(c.LogLimits.RetainedBytes, 4<<20)
	if c.Name == "" || c.Directory == "" || c.ListenAddress == "" {
		return c, fmt.Errorf("name %q, directory %q and listen address %q must not be empty", c.Name, c.Directory, c.ListenAddress)
	}
	if len(c.Endpoints) == 0 {
		return c, errors.New("at least one catalog endpoint is required")
	}
	return c, nil
}
