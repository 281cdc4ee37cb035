//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	// takeStockScript has a ticket, the stock and a buyer's counter as keys. It returns the remaining stock, or -1.
	takeStockScript = `local stock = tonumber(redis.call('GET', KEYS[2]))
if stock < 1 then return -1 end
redis.call('SET', KEYS[1], 'sold')
redis.call('INCR', KEYS[3])
return redis.call('DECR', KEYS[2])`
	hotStockKey = "a/stock"
)

// hotStockSale has tickets beside its stock, and buyers on another group.
type hotStockSale struct {
	*cluster
	initialStock int64
	orders       []*hotStockOrder
	// preemptionCount is that of each new script.
	preemptionCount int
}

type hotStockOrder struct {
	ticketKey, buyerKey string
	// remaining is -1 if the stock was sold out.
	remaining int64
	err       error
}

func startHotStockSale(c *cluster, client *transactionClient, stock int64) *hotStockSale {
	client.execute(newPut(hotStockKey, strconv.FormatInt(stock, 10)))
	delete(c.keys, hotStockKey) // The history lacks the checkouts.
	return &hotStockSale{cluster: c, initialStock: stock}
}

func (s *hotStockSale) addOrder() *hotStockOrder {
	index := len(s.orders)
	order := &hotStockOrder{ticketKey: fmt.Sprint("a/ticket/", index), buyerKey: fmt.Sprint("z/buyer/", index)}
	s.orders = append(s.orders, order)
	return order
}

func (s *hotStockSale) submitScript(k *scriptClient, source string) {
	order := s.addOrder()
	job := newScriptJob(source, []string{order.ticketKey, hotStockKey, order.buyerKey})
	job.preemptionCount = s.preemptionCount
	job.done = func(*scriptJob) {
		order.err = job.err
		if job.err == nil {
			_, err := fmt.Sscanf(job.reply, ":%d\r\n", &order.remaining)
			require.NoError(s.t, err, job.reply)
		}
	}
	k.submitJobs(2*time.Second, job)
}

func (s *hotStockSale) submitTransaction(k *transactionClient) {
	order := s.addOrder()
	take := newIncrement(hotStockKey)
	take.Options = wire.Options{Delta: -1, HasLowerBound: true}
	steps := []wire.Operation{take, newPut(order.ticketKey, "sold"), newIncrement(order.buyerKey)}
	k.submitUnrecorded(coordinator.Transaction{Operations: steps}, 2*time.Second, func(outcome *transactionOutcome) {
		order.err = outcome.err
		order.remaining = -1
		if outcome.err == nil && outcome.Status == wire.StatusOK {
			order.remaining = parseBalance(string(outcome.Results[0].Value))
		}
	})
}

// verify requires that each order has applied wholly or not at all, and that no two have seen the same stock.
func (s *hotStockSale) verify() (events map[string]int) {
	s.verifyTransactions()
	reader := s.newTransactionClient("")
	stock := parseBalance(reader.readValues(hotStockKey)[0])
	var keys, values []string
	for index, order := range s.orders {
		keys = append(keys, order.ticketKey, order.buyerKey)
		if len(keys) == wire.MaxTransactionKeyCount || index == len(s.orders)-1 {
			values = append(values, reader.readValues(keys...)...)
			keys = nil
		}
	}
	events = map[string]int{"sold": 0, "sold out": 0}
	isSeen := map[int64]bool{}
	soldCount := int64(0)
	for index, order := range s.orders {
		description := fmt.Sprintf("seed %d: order %+v", s.seed, *order)
		isSold := values[2*index] == "sold"
		require.Equal(s.t, map[bool]string{true: "1"}[isSold], values[2*index+1], description)
		soldCount += parseBalance(values[2*index+1])
		switch {
		case order.err != nil:
			require.False(s.t, isSold && errors.Is(order.err, dispatch.ErrNotApplied), description)
		case order.remaining < 0:
			require.True(s.t, !isSold && stock == 0, description)
			events["sold out"]++
		default:
			isPossible := stock <= order.remaining && order.remaining < s.initialStock && !isSeen[order.remaining]
			require.True(s.t, isSold && isPossible, description)
			isSeen[order.remaining] = true
			events["sold"]++
		}
	}
	require.GreaterOrEqual(s.t, stock, int64(0), "seed %d", s.seed)
	require.Equal(s.t, s.initialStock-stock, soldCount, "seed %d", s.seed)
	return events
}

// countOperations delays the frames between nodes, and counts the operations of clients by their opcode and the first
// letter of their key, such as "forget a".
func (s *hotStockSale) countOperations() map[string]int {
	counts := map[string]int{}
	s.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if !strings.HasPrefix(frame.From, "client") {
			return simworld.Fate{Delay: 5 * time.Millisecond}
		}
		var request wire.Request
		var operation wire.Operation
		for payload := frame.Payload; frame.Kind == transport.KindData && len(payload) > 0; {
			size, err := request.Decode(payload)
			require.NoError(s.t, err)
			payload = payload[size:]
			for encoded := request.Operations; len(encoded) > 0; encoded = encoded[size:] {
				size, _ = operation.Decode(encoded)
				counts[fmt.Sprintf("%s %.1s", operation.Opcode, operation.Key)]++
			}
		}
		return simworld.Fate{}
	}
	return counts
}

func TestCommitsOfAHotStockCarryTheirForgets(t *testing.T) {
	t.Parallel()
	c, client := startThreeGroups(t, clusterOptions{seed: *firstSeed})
	s := startHotStockSale(c, client, 1<<20)
	counts := s.countOperations()
	for range 400 {
		for range 4 {
			s.submitTransaction(client)
		}
		c.runFor(time.Millisecond)
	}
	c.runFor(300 * time.Millisecond)
	require.Empty(t, c.describeTransactionState(), "the last forgets need no leader")
	require.Less(t, counts["forget a"], len(s.orders)/5)
	require.Equal(t, len(s.orders), s.verify()["sold"])
}

func TestScriptsOnAHotStockNeedNoRunAndNoLoadOfTheirBuyers(t *testing.T) {
	t.Parallel()
	const usesExactStock = "redis.call('SET', 'a/last', redis.call('GET', KEYS[2])) "
	const readsBuyer = "if redis.call('GET', KEYS[3]) then return -2 end "
	for name, test := range map[string]struct {
		source                 string
		stock                  int64
		preemptionCount        int
		needsRuns, loadsBuyers bool
	}{
		"in stock":     {source: takeStockScript, stock: 1 << 20},
		"preempted":    {source: takeStockScript, stock: 1 << 20, preemptionCount: 1},
		"sold out":     {source: takeStockScript, stock: 200},
		"exact stock":  {source: usesExactStock + takeStockScript, stock: 1 << 20, needsRuns: true, loadsBuyers: true},
		"buyers' rule": {source: readsBuyer + takeStockScript, stock: 1 << 20, loadsBuyers: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, client := startThreeGroups(t, clusterOptions{seed: *firstSeed})
			s := startHotStockSale(c, client, test.stock)
			gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
			counts := s.countOperations()
			for step := range 900 {
				if step == 700 {
					clear(counts)
					s.preemptionCount = test.preemptionCount
				}
				s.submitScript(gateways[step%2], test.source)
				s.submitTransaction(client)
				c.runFor(time.Millisecond)
			}
			require.Equal(t, test.needsRuns, counts["run a"] > 0, counts)
			require.Equal(t, test.loadsBuyers, counts["get z"] > 0, counts)
			require.Zero(t, counts["prepare a"]+counts["multi_get a"], "rounds in a gateway, or locks on the stock: %v", counts)
			events := s.verify()
			require.Equal(t, len(s.orders), events["sold"]+events["sold out"])
		})
	}
}

func TestHotStockUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c, clients := startContendedCluster(t, seed)
		c.operator.finishChange(newSplit(newCut("z", targetGroup)))
		s := startHotStockSale(c, clients[1], 300+c.random.Int64N(700))
		gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
		var startBurst func()
		startBurst = func() {
			for index := range 100 { // The second half carries forgets.
				c.world.After(time.Duration(index/80)*c.drawDuration(50*time.Millisecond), func() {
					s.submitTransaction(clients[0])
					if index%4 == 0 {
						s.submitScript(gateways[index/4%2], takeStockScript)
					}
				})
			}
			if len(s.orders) < 1000 {
				c.world.After(50*time.Millisecond+c.drawDuration(time.Second), startBurst)
			}
		}
		startBurst()
		c.injectRandomFaults(newRandom(^seed), faults)
		c.waitUntil("the last burst", func() bool { return len(s.orders) >= 1125 })
		events := s.verify()
		for _, k := range gateways {
			events["scripts without a run"] += int(k.combiner.Counters.CounterJobs.Load())
		}
		return events
	})
}
