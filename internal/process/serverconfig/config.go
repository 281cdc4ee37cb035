// Package serverconfig holds the settings and the messages that storage and catalog processes share.
package serverconfig

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

// Config describes one process that runs a replica.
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
	// Endpoints are the addresses of catalog nodes. They may include this node's.
	Endpoints []string
	// Version is the software version that the node reports.
	Version string
	// MaxClusterVersion is the highest cluster version that the node offers. The default is [version.MaxCluster].
	MaxClusterVersion uint32
	// MaxUnattendedOutage is the longest step of time that a catalog node accepts from wall clocks alone, after a
	// reboot of all machines. By default it accepts none.
	MaxUnattendedOutage time.Duration
	// GetCertificateExpiry returns when the node's certificate expires. It is nil without credentials.
	GetCertificateExpiry func() time.Time
	// GetCertificateSerial is like GetCertificateExpiry, for the serial number.
	GetCertificateSerial func() string
	// Users is the authenticator of Network, which the process keeps current. The default is one that nothing uses.
	Users *users.Directory
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// LogLimits bounds the Raft log. Its zero fields select defaults.
	LogLimits replication.Limits
	// OnFailure, if set, receives each error that stops the replica, which is then restarted.
	OnFailure func(error)
}

// ApplyDefaults fills the optional fields, and returns an error if a required one is empty.
func (c *Config) ApplyDefaults() error {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.MaxClusterVersion = cmp.Or(c.MaxClusterVersion, version.MaxCluster)
	c.Users = cmp.Or(c.Users, users.NewDirectory())
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Registerer == nil {
		c.Registerer = prometheus.NewRegistry()
	}
	if c.Name == "" || c.Directory == "" || c.ListenAddress == "" {
		return fmt.Errorf("name %q, directory %q and listen address %q must not be empty", c.Name, c.Directory,
			c.ListenAddress)
	}
	if len(c.Endpoints) == 0 {
		return errors.New("at least one catalog endpoint is required")
	}
	return nil
}
