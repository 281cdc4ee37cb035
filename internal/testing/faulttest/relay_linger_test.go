//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// immediateDialer makes an engine send after each task, so that its results arrive continuously.
type immediateDialer struct{ gateway *gateway }

func (d immediateDialer) DialReplica(
	_ keyspace.GroupID, address string, handler transport.Handler,
) dispatch.ReplicaConn {
	return d.gateway.process.Dial(address, handler)
}

func (immediateDialer) IsLingering() bool { return true }
func (immediateDialer) CountSenders() int { return 1 }

func TestOnlyAGatewayWithManyBusyClientsLingersLong(t *testing.T) {
	t.Parallel()
	const latency, duration = 40 * time.Millisecond, 200 * time.Millisecond
	for clientCount, expectedLinger := range map[int]time.Duration{2: 3 * time.Millisecond, 16: 8 * time.Millisecond} {
		c := startCluster(t, clusterOptions{seed: 1})
		g := &gateway{cluster: c, name: "gateway-0"}
		g.replicas = immediateDialer{g}
		g.start()
		c.runFor(50 * time.Millisecond)
		var requestCount, replyCount int
		c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
			switch {
			case frame.Kind == transport.KindData && frame.To == g.name:
				fate.Delay = latency
			case frame.Kind == transport.KindRelay && frame.To == g.name:
				requestCount++
			case frame.Kind == transport.KindRelay:
				replyCount++
			}
			return fate
		}
		var clients []*client
		for range clientCount {
			clients = append(clients, c.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0))
		}
		callback := func(_ uint64, _ *wire.Result, err error) { require.NoError(t, err) }
		for range 3 { // The first periods measure the latency.
			requestCount = 0
			replyCount = 0
			for range duration / time.Millisecond {
				for _, user := range clients {
					get := wire.Operation{Opcode: wire.OpGet, Key: []byte(formatKey(c.random.IntN(1_000_000)))}
					require.NoError(t, user.submitter.Submit(&get, user.process.Monotonic()+time.Second, callback, 0))
				}
				c.runFor(time.Millisecond)
			}
		}
		expectedCount := clientCount * int(duration/expectedLinger)
		require.LessOrEqual(t, requestCount, expectedCount*5/4, "%d clients", clientCount)
		require.LessOrEqual(t, replyCount, expectedCount*5/4, "%d clients", clientCount)
		require.Greater(t, replyCount, expectedCount/2, "%d clients", clientCount)

	}
}
