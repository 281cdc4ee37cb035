//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// orderBook checks idempotency keys and chains, which the history checker does not model. An order
// increments a counter under an idempotency key, and two clients each repeat it until it succeeds.
type orderBook struct {
	cluster *cluster
	// orderCounts holds the number of orders of each counter, and numbers each order's result.
	orderCounts  map[string]int
	numbers      map[string]map[string]int64
	pendingCount int
	isStopped    bool
	events       map[string]int
}

func (b *orderBook) drawTimeout() time.Duration {
	return 20*time.Millisecond + b.cluster.drawDuration(2*time.Second)
}

// repeat runs start again some time after each of its runs has called next.
func (b *orderBook) repeat(start func(next func())) {
	b.cluster.world.After(b.cluster.drawDuration(30*time.Millisecond), func() {
		if !b.isStopped {
			b.pendingCount++
			start(func() { b.pendingCount--; b.repeat(start) })
		}
	})
}

func (b *orderBook) startOrder(next func()) {
	c := b.cluster
	key := formatKey(c.random.IntN(randomKeyCount)) + "/orders"
	b.orderCounts[key]++
	if b.numbers[key] == nil {
		b.numbers[key] = map[string]int64{}
	}
	order := newIncrement(key)
	order.IdempotencyKey = fmt.Append(nil, b.orderCounts[key])
	b.pendingCount++
	c.world.After(c.drawDuration(drawElement(c, []time.Duration{time.Millisecond, time.Second})), func() {
		b.submitOrder(order, func() { b.pendingCount-- })
	})
	b.submitOrder(order, next)
}

func (b *orderBook) submitOrder(order wire.Operation, done func()) {
	c := b.cluster
	k := drawElement(c, c.clients)
	require.NoError(c.t, k.engine.Submit(&order, k.process.Monotonic()+b.drawTimeout(),
		func(_ uint64, result *wire.Result, err error) {
			if err != nil {
				b.events["repeated orders"]++
				b.countExpiry(err)
				c.world.After(c.drawDuration(10*time.Millisecond), func() { b.submitOrder(order, done) })
				return
			}
			numbers := b.numbers[string(order.Key)]
			id := string(order.IdempotencyKey)
			number, err := strconv.ParseInt(string(result.Value), 10, 64)
			require.NoError(c.t, err)
			if first, found := numbers[id]; found {
				require.Equal(c.t, first, number, "seed %d: results of order %s on %s", c.seed, id, order.Key)
			}
			numbers[id] = number
			done()
		}, 0))
}

func (b *orderBook) countExpiry(err error) {
	if errors.Is(err, dispatch.ErrResultExpired) {
		b.events["retries in a forgotten session"]++
	}
}

// startChain writes a key twice, reading each value back. Other chains use the same key meanwhile.
func (b *orderBook) startChain(next func()) {
	c := b.cluster
	key := formatKey(c.random.IntN(randomKeyCount)) + "/chain"
	k := drawElement(c, c.clients)
	first := fmt.Sprint(c.random.Uint32())
	second := fmt.Sprint(c.random.Uint32())
	chain := []wire.Operation{newPut(key, first), newGet(key), newPut(key, second), newGet(key)}
	unansweredCount := len(chain)
	require.NoError(c.t, k.engine.SubmitChain(chain, k.process.Monotonic()+b.drawTimeout(),
		func(index uint64, result *wire.Result, err error) {
			b.countExpiry(err)
			if err == nil && chain[index].Opcode == wire.OpGet {
				b.events["reads in chains"]++
				require.Equal(c.t, string(chain[index-1].Value), string(result.Value), "seed %d: operation %d of a chain on %s",
					c.seed, index, key)
			}
			unansweredCount--
			if unansweredCount == 0 {
				next()
			}
		}, 0))
}

// verify requires that the n orders of each counter got the numbers 1 to n, and that the counter is n.
func (b *orderBook) verify() {
	c := b.cluster
	c.endFaults()
	b.isStopped = true
	c.waitUntil("all orders", func() bool { return b.pendingCount == 0 })
	for _, key := range slices.Sorted(maps.Keys(b.orderCounts)) {
		for index, number := range slices.Sorted(maps.Values(b.numbers[key])) {
			require.EqualValues(c.t, index+1, number, "seed %d: order numbers of %s", c.seed, key)
		}
		b.pendingCount++
		k := c.clients[0]
		read := newGet(key)
		require.NoError(c.t, k.engine.Submit(&read, k.process.Monotonic()+waitTimeout/2,
			func(_ uint64, result *wire.Result, err error) {
				require.NoError(c.t, err)
				require.Equal(c.t, strconv.Itoa(b.orderCounts[key]), string(result.Value), "seed %d: counter %s", c.seed, key)
				b.pendingCount--
			}, 0))
	}
	c.waitUntil("the final reads", func() bool { return b.pendingCount == 0 })
}

// expireSessions loses one client's replies, and then moves every clock past the retention of
// sessions, so that the client retries applied writes in a forgotten session.
func (c *cluster) expireSessions() {
	c.setClockOffsets(c.machines, timing.SessionRetention+time.Minute)
	c.runFor(2 * timing.RaftTick) // The catalog's leader hears the other wall clocks.
	receiver := drawElement(c, c.clients).name
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: frame.Kind == transport.KindData && frame.To == receiver}
	}
	c.runFor(100 * time.Millisecond)
	c.operator.acceptClock()
	c.runFor(clusterclock.ExchangeInterval)
	c.world.Intercept = nil
}

// TestOrdersUnderRandomFaults adds what TestRandomFaults lacks: idempotency keys, chains, forgotten
// sessions and a catalog of five nodes.
func TestOrdersUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		_, events := runRandomOrders(t, seed)
		return events
	})
}

// runRandomOrders runs one seed, and returns its verified cluster and the counts of its events.
func runRandomOrders(t *testing.T, seed uint64, adjustments ...func(*clusterOptions)) (*cluster, map[string]int) {
	c := startCluster(t, clusterOptions{
		seed: seed, catalogSize: 3 + 2*int(seed%2), logLimits: tinyLogLimits, scrubInterval: shortScrubInterval,
	}.adjust(adjustments))
	book := &orderBook{cluster: c, orderCounts: map[string]int{}, numbers: map[string]map[string]int64{},
		events: map[string]int{
			"repeated orders": 0, "reads in chains": 0, "retries in a forgotten session": 0,
		}}
	for range 3 {
		// Plain increments, which the history checker covers, show a duplicate in a forgotten session.
		c.newClient().startWorkers(1, 30*time.Millisecond, 3*time.Second, func() wire.Operation {
			return newIncrement(formatKey(c.random.IntN(randomKeyCount)))
		})
		book.repeat(book.startOrder)
		book.repeat(book.startChain)
	}
	c.runFor(100 * time.Millisecond)
	// A wrong clock may advance log time past the retention of idempotency keys.
	available := maps.Clone(faults)
	maps.DeleteFunc(available, func(name string, _ fault) bool { return strings.Contains(name, "clock") })
	c.expireSessions()
	c.injectRandomFaults(newRandom(^seed), available)
	book.verify()
	c.verify()
	return c, book.events
}
