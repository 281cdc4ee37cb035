package client

import (
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// startFeeds sets c.feeds. Nothing connects until the first use.
func (c *Client) startFeeds(config Config, network *transport.TCP) {
	executor := c.platform.NewExecutor("watch")
	c.feeds = watch.Config{
		Platform:  c.platform,
		Executor:  executor,
		Submitter: c.engine,
		Stamps:    c.engine.Stamps(),
		Timeout:   c.timeout,
	}
	var direct *watch.DirectSource
	if len(config.Endpoints) > 0 {
		direct = watch.NewDirectSource(c.platform, network, executor, config.Endpoints, c.engine.GetCatalogAddresses)
		c.feeds.Source = direct
	}
	if relayClient, mayUseGateways := c.engine.(*relay.Client); mayUseGateways {
		c.feeds.Source = watch.NewGatewaySource(watch.GatewayConfig{
			Platform:   c.platform,
			Executor:   executor,
			Network:    network.NewGatewayNetwork(),
			GetAddress: relayClient.GetGateway,
			Direct:     direct,
		})
	}
}

func (c *Client) closeFeeds() {
	close(c.closing)
	c.feeds.Executor.Submit(func() {
		c.feeds.Source.Close()
		c.feeds.Executor.Close()
	})
}
