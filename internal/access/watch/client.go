package watch

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Engine is a [dispatch.Engine] or a [relay.Client].
type Engine interface {
	dispatch.Submitter
	Stamps() *wire.StampTracker
	GetCatalogAddresses() []string
}

// NewClientConfig returns a config with a new executor, whose readers take the path of engine. Without endpoints, they
// use only its gateway. Nothing connects until the first use.
func NewClientConfig(
	host platform.Platform, network *transport.TCP, endpoints []string, engine Engine, timeout time.Duration,
) Config {
	config := Config{
		Platform:  host,
		Executor:  host.NewExecutor("watch"),
		Submitter: engine,
		Stamps:    engine.Stamps(),
		Timeout:   timeout,
	}
	var direct *DirectSource
	if len(endpoints) > 0 {
		direct = NewDirectSource(host, network, config.Executor, endpoints, engine.GetCatalogAddresses)
		config.Source = direct
	}
	if relayClient, mayUseGateways := engine.(*relay.Client); mayUseGateways {
		config.Source = NewGatewaySource(GatewayConfig{
			Platform:   host,
			Executor:   config.Executor,
			Network:    network.NewGatewayNetwork(),
			GetAddress: relayClient.GetGateway,
			Direct:     direct,
		})
	}
	return config
}

// Close closes Source and Executor, after the tasks that it has. Any goroutine may call it.
func (c *Config) Close() {
	c.Executor.Submit(func() {
		c.Source.Close()
		c.Executor.Close()
	})
}
