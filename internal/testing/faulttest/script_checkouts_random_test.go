//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Each has a seat, the stock and a buyer's counter as keys, and the order's name as its argument. The first reads one
// key if the seat is taken, and the second two.
const (
	takeSeatScript = `redis.call('SET', KEYS[1], ARGV[1]) redis.call('DECR', KEYS[2]) redis.call('INCR', KEYS[3])
return 'sold'`
	seatCheckScript  = `if redis.call('EXISTS', KEYS[1]) == 1 then return 'taken' end `
	stockCheckScript = `if tonumber(redis.call('GET', KEYS[2])) < 1 then return 'empty' end `

	racingBuyerCount = 12
)

// racingSale sends bursts of scripts and transactions that often race for a seat or a buyer, until the stock ends.
type racingSale struct {
	*cluster
	stockKey     string
	initialStock int64
	orders       []*racingOrder
	isStopped    bool
}

type racingOrder struct {
	name, seatKey, buyerKey string
	// reply is a result of the scripts, unless err is set.
	reply string
	err   error
}

func formatBuyerKey(index int) string {
	return formatKey(index%randomKeyCount) + fmt.Sprint("/buyer/", index)
}

func (s *racingSale) addOrder() *racingOrder {
	seat := len(s.orders)/2 + s.random.IntN(8)
	added := &racingOrder{
		name:     strconv.Itoa(len(s.orders)),
		seatKey:  formatKey(seat*7%randomKeyCount) + fmt.Sprint("/seat/", seat),
		buyerKey: formatBuyerKey(s.random.IntN(racingBuyerCount)),
	}
	s.orders = append(s.orders, added)
	return added
}

func (s *racingSale) submitScript(k *scriptClient) {
	order := s.addOrder()
	checks := drawElement(s.cluster, []string{seatCheckScript + stockCheckScript, stockCheckScript + seatCheckScript})
	job := newScriptJob(checks+takeSeatScript, []string{order.seatKey, s.stockKey, order.buyerKey}, order.name)
	job.done = func(*scriptJob) {
		order.err = job.err
		_, _ = fmt.Sscanf(job.reply, "$%d\r\n%s", new(int), &order.reply) // verify finds a missing one.
		if order.err == nil && order.reply == "taken" {
			read := coordinator.Transaction{Operations: []wire.Operation{newGet(order.seatKey)}}
			k.submitUnrecorded(read, time.Second, func(outcome *transactionOutcome) {
				require.True(s.t, outcome.err != nil || outcome.Results[0].Found, "seed %d: order %+v", s.seed, *order)
			})
		}
	}
	k.submitJobs(drawElement(s.cluster, []time.Duration{100 * time.Millisecond, 2 * time.Second}), job)
}

func (s *racingSale) submitTransaction(k *transactionClient) {
	order := s.addOrder()
	seat := newPut(order.seatKey, order.name)
	seat.Condition = wire.ConditionAbsent
	take := newIncrement(s.stockKey)
	take.Options = wire.Options{Delta: -1, HasLowerBound: true}
	checkout := coordinator.Transaction{Operations: []wire.Operation{seat, take, newIncrement(order.buyerKey)}}
	k.submitUnrecorded(checkout, time.Second, func(outcome *transactionOutcome) {
		order.err = outcome.err
		order.reply = map[wire.Status]string{
			wire.StatusOK: "sold", wire.StatusConditionFailed: "taken", wire.StatusOutOfBounds: "empty",
		}[outcome.Status]
	})
}

func (s *racingSale) startBursts(gateways []*scriptClient, client *transactionClient) {
	s.world.After(s.drawDuration(600*time.Millisecond), func() {
		if s.isStopped {
			return
		}
		if k := drawElement(s.cluster, gateways); len(k.jobs) == 0 {
			for range 12 {
				s.submitScript(k)
			}
			s.submitTransaction(client)
		}
		s.startBursts(gateways, client)
	})
}

// verify requires that each order has applied wholly or not at all, and as its reply says.
func (s *racingSale) verify() (events map[string]int) {
	s.verifyTransactions()
	reader := s.newTransactionClient("")
	stock := parseBalance(reader.readValues(s.stockKey)[0])
	events = map[string]int{"sold": 0, "taken": 0, "empty": 0}
	purchaseCounts := map[string]int64{}
	soldCount := int64(0)
	for _, order := range s.orders {
		description := fmt.Sprintf("seed %d: order %+v", s.seed, *order)
		owner := reader.readValues(order.seatKey)[0]
		if owner == order.name {
			purchaseCounts[order.buyerKey]++
			soldCount++
		}
		if order.err != nil {
			require.False(s.t, errors.Is(order.err, dispatch.ErrNotApplied) && owner == order.name, description)
			continue
		}
		require.Contains(s.t, events, order.reply, description)
		events[order.reply]++
		require.Equal(s.t, order.reply == "sold", owner == order.name, description)
		require.False(s.t, order.reply == "taken" && owner == "" || order.reply == "empty" && stock > 0, description)
	}
	require.GreaterOrEqual(s.t, stock, int64(0), "seed %d", s.seed)
	require.Equal(s.t, s.initialStock-stock, soldCount, "seed %d", s.seed)
	for index := range racingBuyerCount {
		key := formatBuyerKey(index)
		require.Equal(s.t, purchaseCounts[key], parseBalance(reader.readValues(key)[0]), "seed %d: %s", s.seed, key)
	}
	return events
}

func TestRacingScriptCheckoutsUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c, clients := startContendedCluster(t, seed)
		s := &racingSale{cluster: c, stockKey: formatKey(0) + "/stock", initialStock: 50 + c.random.Int64N(250)}
		clients[1].execute(newPut(s.stockKey, strconv.FormatInt(s.initialStock, 10)))
		delete(c.keys, s.stockKey) // The history lacks the checkouts.
		gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
		s.startBursts(gateways, clients[1])
		c.runFor(time.Second)
		c.injectRandomFaults(newRandom(^seed), faults)
		s.isStopped = true
		events := s.verify()
		events["scripts at a leader"] = gateways[0].countLeaderJobs() + gateways[1].countLeaderJobs()
		return events
	})
}
