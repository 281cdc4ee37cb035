//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
)

// checkoutSale checks checkouts that share a stock and a total. Each takes a seat that another may want, and is
// repeated under its idempotency key until it has an outcome. Its total is its position in the serial order.
type checkoutSale struct {
	*cluster
	clients            []*transactionClient
	stockKey, totalKey string
	initialStock       int64
	// seatPrefixes has the beginnings of the seats' keys.
	seatPrefixes []string
	checkouts    []*checkout
	// drawExtraSteps, unless nil, returns further steps of a checkout, which never fail.
	drawExtraSteps func() []wire.Operation
	// soldCheckouts has those that are known to have succeeded, by their total.
	soldCheckouts     map[int64]*checkout
	acknowledgedTotal int64
	pendingCount      int
	isStopped         bool
	events            map[string]int
}

type checkout struct {
	transaction    coordinator.Transaction
	seatKey, buyer string
	// minTotal had been acknowledged when the checkout began.
	minTotal int64
	// outcome is the first that a client has received.
	outcome *transactionOutcome
}

func (c *cluster) openSale(clients []*transactionClient, stockKey, totalKey string, stock int64) *checkoutSale {
	clients[0].execute(newPut(stockKey, strconv.FormatInt(stock, 10)))
	clients[0].execute(newPut(totalKey, "0"))
	delete(c.keys, stockKey) // The history lacks the checkouts.
	delete(c.keys, totalKey)
	return &checkoutSale{
		cluster:       c,
		clients:       clients,
		stockKey:      stockKey,
		totalKey:      totalKey,
		initialStock:  stock,
		soldCheckouts: map[int64]*checkout{},
		events:        map[string]int{},
	}
}

// newCheckout returns one of the seat with seatNumber, whose keys are in a random order.
func (s *checkoutSale) newCheckout(seatNumber int, hasTotal bool) *checkout {
	added := &checkout{
		seatKey:  fmt.Sprintf("%s/seat/%d", s.seatPrefixes[seatNumber%len(s.seatPrefixes)], seatNumber),
		buyer:    strconv.Itoa(len(s.checkouts)),
		minTotal: s.acknowledgedTotal,
	}
	take := newIncrement(s.stockKey)
	take.Options = wire.Options{Delta: -1, HasLowerBound: true}
	seat := newPut(added.seatKey, added.buyer)
	seat.Condition = wire.ConditionAbsent
	operations := []wire.Operation{take, seat}
	if hasTotal {
		operations = append(operations, newIncrement(s.totalKey))
	}
	if s.drawExtraSteps != nil {
		operations = append(operations, s.drawExtraSteps()...)
	}
	s.random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
	added.transaction = coordinator.Transaction{Operations: operations, IdempotencyKey: []byte(added.buyer)}
	s.checkouts = append(s.checkouts, added)
	return added
}

// submitCheckout repeats submitted until it has an outcome, and then runs done.
func (s *checkoutSale) submitCheckout(submitted *checkout, timeout time.Duration, done func()) {
	s.pendingCount++
	drawElement(s.cluster, s.clients).submitUnrecorded(submitted.transaction, timeout, func(outcome *transactionOutcome) {
		s.trace("checkout %s of %s: %s, error %v", submitted.buyer, submitted.seatKey, outcome.Status, outcome.err)
		if outcome.err != nil {
			s.events["repeated checkouts"]++
			s.world.After(s.drawDuration(50*time.Millisecond), func() {
				s.pendingCount--
				s.submitCheckout(submitted, max(timeout, time.Second), done)
			})
			return
		}
		s.pendingCount--
		s.checkOutcome(submitted, outcome)
		done()
	})
}

func (s *checkoutSale) checkOutcome(submitted *checkout, outcome *transactionOutcome) {
	description := fmt.Sprintf("seed %d: checkout %s", s.seed, submitted.buyer)
	if submitted.outcome != nil {
		require.Equal(s.t, submitted.outcome.Outcome, outcome.Outcome, description)
		return
	}
	submitted.outcome = outcome
	keys := listKeys(submitted.transaction.Operations)
	switch outcome.Status {
	case wire.StatusOK:
		s.events["sold seats"]++
		total := s.initialStock - parseBalance(string(outcome.Results[slices.Index(keys, s.stockKey)].Value))
		if index := slices.Index(keys, s.totalKey); index >= 0 {
			require.Equal(s.t, total, parseBalance(string(outcome.Results[index].Value)), description)
		}
		require.True(s.t, s.soldCheckouts[total] == nil && total > submitted.minTotal && total <= s.initialStock,
			"%s has total %d, after %d", description, total, submitted.minTotal)
		s.soldCheckouts[total] = submitted
		s.acknowledgedTotal = max(s.acknowledgedTotal, total)
	case wire.StatusOutOfBounds:
		s.events["checkouts without stock"]++
		require.Equal(s.t, s.stockKey+"=0", keys[outcome.FailedIndex]+"="+string(outcome.Failure.Value), description)
	default:
		s.events["checkouts of a sold seat"]++
		require.Equal(s.t, wire.StatusConditionFailed, outcome.Status, description)
		require.Equal(s.t, submitted.seatKey, keys[outcome.FailedIndex], description)
		require.NotEqual(s.t, submitted.buyer, string(outcome.Failure.Value), "%s has met its own seat", description)
	}
}

// readCounters reads the total, alone or with the stock, and then runs done.
func (s *checkoutSale) readCounters(done func()) {
	minTotal := s.acknowledgedTotal
	reads := coordinator.Transaction{Operations: []wire.Operation{newGet(s.totalKey), newGet(s.stockKey)}}
	reads.Operations = reads.Operations[:1+s.random.IntN(2)]
	s.pendingCount++
	drawElement(s.cluster, s.clients).submitUnrecorded(reads, 2*time.Second, func(outcome *transactionOutcome) {
		s.pendingCount--
		if outcome.err == nil {
			s.events["reads"]++
			total := parseBalance(string(outcome.Results[0].Value))
			require.GreaterOrEqual(s.t, total, minTotal, "seed %d: a read of the total", s.seed)
			for _, stock := range outcome.Results[1:] {
				require.Equal(s.t, s.initialStock, total+parseBalance(string(stock.Value)), "seed %d: both counters", s.seed)
			}
			s.acknowledgedTotal = max(s.acknowledgedTotal, total)
		}
		done()
	})
}

// repeatBursts starts checkouts that overlap, some of them twice, and reads.
func (s *checkoutSale) repeatBursts() {
	const maxPendingCount = 48
	if s.isStopped {
		return
	}
	s.world.After(s.drawDuration(300*time.Millisecond), s.repeatBursts)
	for count := s.random.IntN(24); count > 0 && s.pendingCount < maxPendingCount; count-- {
		s.pendingCount++
		s.world.After(s.drawDuration(10*time.Millisecond), func() {
			s.pendingCount--
			timeout := 5*time.Millisecond + s.drawDuration(2*time.Second)
			if s.random.IntN(12) == 0 {
				s.readCounters(func() {})
				return
			}
			added := s.newCheckout(len(s.checkouts)+s.random.IntN(8)/7, true)
			s.submitCheckout(added, timeout, func() {})
			if s.random.IntN(4) == 0 {
				s.pendingCount++
				s.world.After(s.drawDuration(20*time.Millisecond), func() {
					s.pendingCount--
					s.submitCheckout(added, timeout, func() {})
				})
			}
		})
	}
}

// checkBackup requires that finished is one instant with at least minTotal, and has a record of each checkout in it.
func (s *checkoutSale) checkBackup(finished *backup, minTotal int64) {
	description := fmt.Sprintf("seed %d: the backup from %s", s.seed, finished.startTime)
	total := parseBalance(finished.values[s.totalKey])
	require.GreaterOrEqual(s.t, total, minTotal, description)
	require.Equal(s.t, s.initialStock, total+parseBalance(finished.values[s.stockKey]), description)
	seatCount := int64(0)
	for _, sold := range s.checkouts {
		if finished.values[sold.seatKey] != sold.buyer {
			continue
		}
		seatCount++
		if sold.outcome == nil {
			continue
		}
		require.Equal(s.t, wire.StatusOK, sold.outcome.Status, "%s has the seat of checkout %s", description, sold.buyer)
		hasRecord := false
		for value := range finished.idempotencyRecords[string(sold.transaction.Operations[0].Key)] {
			hasRecord = hasRecord || isRecordOf(value, sold.outcome)
		}
		require.True(s.t, hasRecord, "%s lacks the record of checkout %s", description, sold.buyer)
	}
	require.Equal(s.t, total, seatCount, description)
}

// isRecordOf reports whether value, that of an idempotency record, has the successful outcome.
func isRecordOf(value string, outcome *transactionOutcome) bool {
	const headerSize = 9
	var result wire.Result
	var decoded wire.TransactionResult
	if _, err := result.Decode([]byte(value[headerSize:])); err != nil || decoded.Decode(result.Value) != nil {
		return false
	}
	_, err := result.Decode(decoded.Steps)
	return err == nil && decoded.Time == outcome.Time && int(result.Sequence) < len(outcome.Results) &&
		result.Revision == outcome.Results[result.Sequence].Revision
}

// repeatBackups takes one backup after another until s stops. It returns a function that checks them.
func (s *checkoutSale) repeatBackups() (checkBackups func()) {
	var backups []*backup
	var minTotals []int64
	var startNext func()
	startNext = func() {
		if !s.isStopped {
			minTotals = append(minTotals, s.acknowledgedTotal)
			backups = append(backups, s.startBackup(func(*backup) {
				s.world.After(s.drawDuration(api.MinLogPauseInterval), startNext)
			}))
		}
	}
	startNext()
	return func() {
		s.waitUntil("the last backup", func() bool { return backups[len(backups)-1].isDone })
		for index, finished := range backups {
			if finished.err == nil { // The faults may destroy both pins of a group.
				s.events["finished backups"]++
				s.checkBackup(finished, minTotals[index])
			}
		}
	}
}

// finish waits for every outcome, and requires that the successes have had the totals 1, 2 and so on.
func (s *checkoutSale) finish() {
	s.isStopped = true
	s.waitUntil("all checkouts", func() bool { return s.pendingCount == 0 })
	require.Len(s.t, s.soldCheckouts, int(s.acknowledgedTotal), "seed %d", s.seed)
}

// countLoanEvents adds the counters of the running replicas to events.
func (c *cluster) countLoanEvents(events map[string]int) {
	for _, m := range c.machines {
		if storage, isStorage := m.server.(*node.Node); isStorage {
			stats := storage.GetTransactionStats()
			events["prepares with a loan"] += int(stats.LentPrepareCount)
			events["pending records"] += int(stats.PendingRecordCount)
		}
	}
}

// startContendedCluster returns a cluster whose first and last key are on different groups, and clients of it.
func startContendedCluster(t *testing.T, seed uint64) (*cluster, []*transactionClient) {
	options := clusterOptions{seed: seed, groupCount: 2 + int(seed%2), scrubInterval: shortScrubInterval}
	if seed%4 < 2 {
		options.logLimits = tinyLogLimits
	}
	c := startCluster(t, options)
	c.operator.finishChange(newSplit(newCut(formatKey(randomKeyCount/2), targetGroup)))
	gatewayName := ""
	if seed%3 == 2 {
		gatewayName = c.startGateways(1)[0].name
	}
	return c, []*transactionClient{c.newTransactionClient(gatewayName), c.newTransactionClient("")}
}

// startContendedSale returns a sale whose two counters are on different groups.
func startContendedSale(t *testing.T, seed uint64) *checkoutSale {
	c, clients := startContendedCluster(t, seed)
	counterKeys := []string{formatKey(0) + "/counter", formatKey(randomKeyCount-1) + "/counter"}
	s := c.openSale(clients, counterKeys[seed/2%2], counterKeys[1-seed/2%2], 100+c.random.Int64N(600))
	for index := range randomKeyCount {
		s.seatPrefixes = append(s.seatPrefixes, formatKey(index))
	}
	return s
}

// runUnderFaults returns the counts of the events of s.
func (s *checkoutSale) runUnderFaults() map[string]int {
	c := s.cluster
	s.repeatBursts()
	checkBackups := s.repeatBackups()
	c.runFor(time.Second)
	if c.seed%5 < 3 {
		c.disturbCoordinators(s.clients, &s.isStopped)
	}
	c.injectRandomFaults(newRandom(^c.seed), faults)
	c.endFaults()
	s.finish()
	checkBackups()
	c.verifyTransactions()
	s.checkBackup(c.waitForBackup(c.startBackup(nil)), s.acknowledgedTotal)
	c.countLoanEvents(s.events)
	return s.events
}

func TestCheckoutsOnHotKeysUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int { return startContendedSale(t, seed).runUnderFaults() })
}

// runMixedHotKeys gives the history checker every kind of step on a few keys, which coordinators find hot.
func runMixedHotKeys(t *testing.T, seed uint64) map[string]int {
	c, clients := startContendedCluster(t, seed)
	hotKeys := []string{formatKey(0), formatKey(randomKeyCount - 1), formatKey(randomKeyCount - 2)}
	drawOperation := c.newMixedOperations(randomKeyCount)
	drawStep := func(key string) wire.Operation {
		for c.random.IntN(4) == 0 {
			if step := drawOperation(); step.Opcode != wire.OpScan {
				step.Key = []byte(key)
				return step
			}
		}
		return newIncrement(key)
	}
	isStopped := false
	var startBurst func()
	startBurst = func() {
		if isStopped {
			return
		}
		remainingCount := 3 + c.random.IntN(4)
		for range remainingCount {
			var operations []wire.Operation
			for _, index := range c.random.Perm(len(hotKeys))[:2+c.random.IntN(2)] {
				operations = append(operations, drawStep(hotKeys[index]))
			}
			// A new key shows for good whether the transaction has committed.
			orderKey := fmt.Sprintf("%s/order/%x", formatKey(c.random.IntN(randomKeyCount)), c.random.Uint64())
			operations = append(operations, newPut(orderKey, "ordered"))
			drawElement(c, clients).submitTransaction(operations, 2*time.Second, func(*transactionOutcome) {
				remainingCount--
				if remainingCount == 0 {
					c.world.After(c.drawDuration(100*time.Millisecond), startBurst)
				}
			})
		}
	}
	startBurst()
	c.newClient().startWorkers(1, 50*time.Millisecond, 3*time.Second, func() wire.Operation {
		return drawStep(drawElement(c, hotKeys))
	})
	c.runFor(time.Second)
	c.injectRandomFaults(newRandom(^seed), faults)
	isStopped = true
	c.verifyTransactions()
	events := map[string]int{}
	c.countLoanEvents(events)
	delete(events, "pending records")
	return events
}

func TestMixedTransactionsOnHotKeysUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, runMixedHotKeys)
}

// A lock of one transaction at a time would admit a checkout in two log rounds, whatever the number of buyers.
func TestCheckoutsOnHotKeysGrowWithTheirBuyers(t *testing.T) {
	t.Parallel()
	const clientCount, buyerCount = 16, 64
	tests := []struct {
		name               string
		hasTotal, hasReads bool
		isIdempotent       bool
	}{
		{name: "an idempotency key", isIdempotent: true},
		{name: "two counters", hasTotal: true},
		{name: "both, and reads", hasTotal: true, hasReads: true, isIdempotent: true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c, first := startThreeGroups(t, clusterOptions{seed: *firstSeed, scrubInterval: time.Hour})
			c.operator.finishChange(newSplit(newCut("t", targetGroup)))
			s := c.openSale([]*transactionClient{first}, "t/stock", "a/total", 1<<30)
			s.seatPrefixes = []string{"a", "t", "z"}
			var buySeats, readCounters func()
			buySeats = func() {
				if !s.isStopped {
					added := s.newCheckout(len(s.checkouts), test.hasTotal)
					if !test.isIdempotent {
						added.transaction.IdempotencyKey = nil
					}
					s.submitCheckout(added, contentionTimeout, buySeats)
				}
			}
			readCounters = func() {
				if test.hasReads && !s.isStopped {
					s.readCounters(readCounters)
				}
			}
			countCheckouts := func(duration time.Duration) int {
				startCount := len(s.soldCheckouts)
				c.runFor(duration)
				return len(s.soldCheckouts) - startCount
			}
			buySeats()
			loneCount := countCheckouts(100 * time.Millisecond)
			for range clientCount - 1 {
				s.clients = append(s.clients, c.newTransactionClient(""))
			}
			for range buyerCount - 1 {
				buySeats()
			}
			readCounters()
			firstCount := countCheckouts(400 * time.Millisecond)
			count := countCheckouts(100 * time.Millisecond)
			s.finish()
			t.Logf("checkouts in 100 ms: %d of one buyer, %d of %d, after %d in 400 ms; %v", loneCount, count, buyerCount,
				firstCount, s.events)
			require.Greater(t, count, loneCount*buyerCount/8)
			require.Zero(t, s.events["repeated checkouts"])
			c.pollUntil(c.describeTransactionState)
		})
	}
}
