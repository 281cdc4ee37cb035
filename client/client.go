// Package client is the Go client of Hollowbrook, a replicated key-value store.
//
// Each operation is linearizable on its key, and [Client.Transact] applies operations on several keys
// atomically. Keys are any bytes up to [MaxKeySize], and values any bytes up to [MaxValueSize].
//
// A [Client] is safe for concurrent use, and one per process is enough: concurrent calls share
// connections and are batched. It follows range splits and leader changes, and retries until the
// deadline. However often it retries, a write applies at most once.
//
// # Errors
//
// Every error of an operation matches exactly one of [ErrNotApplied] and [ErrUnknownOutcome] with
// [errors.Is], and also its cause, such as [ErrConditionFailed] or [ErrTimeout]. After
// ErrNotApplied a write is safe to repeat. After ErrUnknownOutcome it is safe to repeat only if it
// has a suitable condition or [WithIdempotencyKey].
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Limits in bytes.
const (
	MaxKeySize            = wire.MaxKeySize
	MaxValueSize          = wire.MaxValueSize
	MaxIdempotencyKeySize = wire.MaxIdempotencyKeySize
)

// DefaultTimeout is the default of [Config.Timeout].
const DefaultTimeout = 5 * time.Second

// Config configures a [Client]. It needs Endpoints, Gateway or both.
type Config struct {
	// Endpoints are addresses of catalog nodes, as HOST:PORT. One that is reachable is enough.
	Endpoints []string
	// Gateway is the relay address of a gateway to use whenever it is reachable. Without Endpoints, the
	// client connects to nothing else, and operations wait for that gateway until their deadlines.
	Gateway string
	// Direct keeps the client from using gateways. Without it, a client with Endpoints uses one whenever
	// the cluster has too many clients or groups for direct connections.
	Direct bool
	// ClusterID, unless it is 0, is the only cluster that the client accepts. By default that is the first
	// cluster that it reaches at Endpoints or, without those, at Gateway.
	ClusterID uint64
	// CredentialsFile is NAME.pem from "hollowbrook user add", or read.pem, write.pem or admin.pem from
	// "hollowbrook cert". If it is empty, connections use no TLS.
	CredentialsFile string
	// Timeout applies to each operation, and each page of a scan, whose context has no deadline.
	Timeout time.Duration
	// MaxPendingBytes bounds the memory of unfinished operations. Beyond it, operations on the
	// range with the longest backlog fail with [ErrOverloaded]. The default is 256 MiB.
	// Transactions have a second limit of this size.
	MaxPendingBytes int
}

// Client is a connection to a cluster.
type Client struct {
	platform    platform.Platform
	engine      watch.Engine
	coordinator *coordinator.Coordinator
	timeout     time.Duration
	closeOnce   sync.Once
	feeds       watch.Config
	// closing is closed when Close begins.
	closing chan struct{}
}

// New returns a client. It connects on first use, and from then on refuses any other cluster.
func New(config Config) (*Client, error) {
	if config.Direct && config.Gateway != "" {
		return nil, errors.New("client.Config has both Direct and Gateway")
	}
	addresses := config.Endpoints
	if config.Gateway != "" {
		addresses = slices.Concat(addresses, []string{config.Gateway})
	}
	if len(addresses) == 0 {
		return nil, errors.New("client.Config.Endpoints is empty")
	}
	for _, endpoint := range addresses {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT", endpoint)
		}
	}
	if config.Timeout < 0 || config.MaxPendingBytes < 0 {
		return nil, fmt.Errorf("client.Config.Timeout %s or MaxPendingBytes %d is negative", config.Timeout,
			config.MaxPendingBytes)
	}
	credentials, err := security.Load(config.CredentialsFile)
	if err != nil {
		return nil, err
	}
	host := platform.New()
	c := &Client{platform: host, timeout: cmp.Or(config.Timeout, DefaultTimeout), closing: make(chan struct{})}
	network := credentials.NewNetwork(transport.RoleWrite)
	network.SetClusterID(config.ClusterID)
	c.engine = newEngine(config, host, network)
	c.coordinator = coordinator.New(coordinator.Config{
		Platform: host, Submitter: c.engine, MaxPendingBytes: config.MaxPendingBytes,
	})
	c.feeds = watch.NewClientConfig(host, network, config.Endpoints, c.engine, c.timeout)
	return c, nil
}

func newEngine(config Config, host platform.Platform, network *transport.TCP) watch.Engine {
	if config.Direct {
		return dispatch.New(dispatch.Config{
			Platform: host, Network: network, Endpoints: config.Endpoints, MaxPendingBytes: config.MaxPendingBytes,
		})
	}
	relayConfig := relay.ClientConfig{
		Platform: host, Endpoints: config.Endpoints, Gateway: config.Gateway, MaxPendingBytes: config.MaxPendingBytes,
	}
	relayConfig.SetNetwork(network)
	return relay.NewClient(relayConfig)
}

// Close fails the unfinished operations with [ErrClosed] and releases the connections. It first waits, for up
// to about half a second, until finished transactions have unlocked their keys. It always returns nil.
func (c *Client) Close() error {
	c.closeOnce.Do(func() {
		close(c.closing)
		c.feeds.Close()
		closed := make(chan struct{})
		c.coordinator.Close(func() { c.engine.Close(func() { close(closed) }) })
		<-closed
	})
	return nil
}

// Stats are a client's totals since [New]. They omit what a gateway does for the client.
type Stats struct {
	// Redirects counts attempts that used a stale route.
	Redirects uint64
	// Retries counts the attempts after each operation's first.
	Retries uint64
	// Shed counts attempts that an overloaded group refused.
	Shed uint64
}

// Stats returns the current totals.
func (c *Client) Stats() Stats {
	counters := c.engine.Counters()
	return Stats{Redirects: counters.Redirects, Retries: counters.Retries, Shed: counters.Shed}
}

// Get returns the value, revision and expiry of key, or [ErrNotFound].
func (c *Client) Get(ctx context.Context, key string) (Result, error) {
	return c.GetAsync(ctx, key).Wait()
}

// Put stores value under key and returns the new revision. It clears the key's expiry, unless an
// option sets or keeps it. With [ErrConditionFailed], the result describes the current record.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (Result, error) {
	return c.PutAsync(ctx, key, value, options...).Wait()
}

// Delete removes key. An absent key is no error: [Result.Found] reports whether it existed.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) (Result, error) {
	return c.DeleteAsync(ctx, key, options...).Wait()
}

// Increment adds delta to the decimal integer under key, which is 0 if absent, and returns the sum
// in [Result.Counter]. It keeps the key's expiry, unless an option sets it. With [ErrOutOfBounds] or
// [ErrOverflow], nothing changes and Counter is the current value.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options ...Option) (Result, error) {
	return c.IncrementAsync(ctx, key, delta, options...).Wait()
}

// Expire makes key expire after ttl, which must be positive, or returns [ErrNotFound].
func (c *Client) Expire(ctx context.Context, key string, ttl time.Duration, options ...Option) (Result, error) {
	return c.ExpireAsync(ctx, key, ttl, options...).Wait()
}

// Persist clears the expiry of key, or returns [ErrNotFound].
func (c *Client) Persist(ctx context.Context, key string, options ...Option) (Result, error) {
	return c.PersistAsync(ctx, key, options...).Wait()
}
