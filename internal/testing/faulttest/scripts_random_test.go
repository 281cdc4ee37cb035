//go:build !race

package faulttest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// Each script that writes adds 1 to some counters, returns them, and writes a receipt, which is its last key.
const (
	saleScript = `local counts = {}
for index = 1, #KEYS - 1 do
  counts[index] = tonumber(redis.call('GET', KEYS[index]) or 0) + 1
  redis.call('SET', KEYS[index], counts[index])
end
redis.call('SET', KEYS[#KEYS], 'paid')
return counts`
	// The step on the receipt depends on the counter, so it cannot be prepared.
	numberedSaleScript = `local count = redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], count) return {count}`
	computedSaleScript = `redis.call('SET', KEYS[1], 'paid') return {redis.call('INCR', ARGV[1])}`
	timedSaleScript    = `redis.call('TIME') ` + saleScript
	// The outcome depends on the expiry of an uncommitted record.
	persistingSaleScript = `redis.call('PERSIST', KEYS[1]) ` + saleScript
	endlessScript        = `redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], 'paid') while true do end`
	auditScript          = `local counts = {}
for index, key in ipairs(ARGV) do counts[index] = tonumber(redis.call('GET', key) or 0) end
return counts`

	scriptCounterCount = 8
)

var integerReplyPattern = regexp.MustCompile(`:(\d+)\r\n`)

func parseIntegers(reply string) (numbers []int64) {
	for _, match := range integerReplyPattern.FindAllStringSubmatch(reply, -1) {
		numbers = append(numbers, parseBalance(match[1]))
	}
	return numbers
}

// scriptSale runs scripts, increments and transactions on a few counters, of which the first is hot. No script sees a
// revision, so its history has each counter's value as its revision.
type scriptSale struct {
	cluster   *cluster
	counters  []string
	history   checker.History
	sales     []*sale
	isStopped bool
	// extraKinds are the scripts besides saleScript.
	extraKinds    []string
	receiptPrefix string
}

// sale is one script or transaction that writes.
type sale struct {
	counters             []string
	receiptKey           string
	callTime, returnTime time.Duration
	counts               []int64
	err                  error
}

func (c *cluster) newScriptSale() *scriptSale {
	s := &scriptSale{cluster: c}
	for _, index := range c.random.Perm(randomKeyCount)[:scriptCounterCount] {
		s.counters = append(s.counters, formatKey(index)+"/counter")
	}
	return s
}

func (s *scriptSale) addSale(counterCount int) *sale {
	c := s.cluster
	added := &sale{counters: []string{s.counters[0]}, callTime: c.world.Now()}
	if counterCount > 1 {
		added.counters = append(added.counters, drawElement(c, s.counters[1:]))
	}
	prefix := cmp.Or(s.receiptPrefix, s.counters[0]) // Half of the seeds keep the receipts beside the hot counter.
	if c.seed%2 == 1 {
		prefix = formatKey(c.random.IntN(randomKeyCount))
	}
	added.receiptKey = fmt.Sprintf("%s/receipt/%d", prefix, len(s.sales))
	s.sales = append(s.sales, added)
	return added
}

// record adds a transaction on counters to the history.
func (s *scriptSale) record(
	newOperation func(key string) wire.Operation, counters []string, counts []int64, callTime, returnTime time.Duration,
) {
	var operations []wire.Operation
	var outcome checker.TransactionOutcome
	for index, key := range counters {
		operations = append(operations, newOperation(key))
		count := counts[index]
		result := wire.Result{Status: wire.StatusOK, Revision: uint64(count), Value: strconv.AppendInt(nil, count, 10)}
		result.Found = count > 1 || count == 1 && operations[index].Opcode == wire.OpGet
		outcome.Results = append(outcome.Results, result)
	}
	s.history.AddTransaction(operations, callTime, returnTime, outcome)
}

func (s *scriptSale) newAudit() *scriptJob {
	c := s.cluster
	callTime := c.world.Now()
	job := newScriptJob(auditScript, nil, s.counters...)
	job.call.IsReadOnly = true
	job.done = func(*scriptJob) {
		if job.err == nil {
			s.record(newGet, s.counters, parseIntegers(job.reply), callTime, c.world.Now())
		} else if !errors.Is(job.err, errCrashed) {
			require.NotErrorIs(c.t, job.err, dispatch.ErrUnknownOutcome, "seed %d: a read-only script", c.seed)
		}
	}
	return job
}

func (s *scriptSale) drawJob() *scriptJob {
	c := s.cluster
	source := saleScript
	if len(s.extraKinds) > 0 && c.random.IntN(4) == 0 {
		source = drawElement(c, s.extraKinds)
	}
	if source == auditScript {
		return s.newAudit()
	}
	counterCount := 1
	if source == saleScript && c.random.IntN(8) == 0 {
		counterCount = 2
	}
	return s.newSaleJob(source, counterCount)
}

func (s *scriptSale) newSaleJob(source string, counterCount int) *scriptJob {
	c := s.cluster
	added := s.addSale(counterCount)
	job := newScriptJob(source, append(added.counters[:counterCount:counterCount], added.receiptKey))
	if source == computedSaleScript {
		job = newScriptJob(source, []string{added.receiptKey}, added.counters[0])
	}
	job.done = func(*scriptJob) {
		c.trace("script for %s: reply %q, error %v", added.receiptKey, job.reply, job.err)
		added.returnTime = c.world.Now()
		added.err = job.err
		if job.err == nil {
			added.counts = parseIntegers(job.reply)
			require.Len(c.t, added.counts, counterCount, "seed %d: reply %q", c.seed, job.reply)
		}
	}
	return job
}

// startBursts makes all clients send a short pipeline at about the same times, several times in a row.
func (s *scriptSale) startBursts(clients []*scriptClient) {
	c := s.cluster
	var send func(k *scriptClient, count int)
	send = func(k *scriptClient, count int) {
		if s.isStopped || count == 0 || len(k.jobs) > 8 {
			return
		}
		jobs := []*scriptJob{s.drawJob()}
		for c.random.IntN(4) == 0 {
			jobs = append(jobs, s.drawJob())
		}
		last := jobs[len(jobs)-1]
		record := last.done
		last.done = func(job *scriptJob) {
			record(job)
			c.world.After(0, func() { send(k, count-1) })
		}
		k.submitJobs(drawElement(c, []time.Duration{30 * time.Millisecond, time.Second, 3 * time.Second}), jobs...)
	}
	c.world.After(c.drawDuration(200*time.Millisecond), func() {
		for _, k := range clients {
			c.world.After(c.drawDuration(time.Millisecond), func() { send(k, 4) })
		}
		if !s.isStopped {
			s.startBursts(clients)
		}
	})
}

// startTransactions writes the same keys without a script, on one group or with a lock on the hot counter.
func (s *scriptSale) startTransactions(k *transactionClient, maxInterval time.Duration) {
	c := s.cluster
	c.world.After(c.drawDuration(maxInterval), func() {
		if s.isStopped {
			return
		}
		added := s.addSale(1)
		operations := []wire.Operation{newPut(added.receiptKey, "paid"), newIncrement(added.counters[0])}
		k.submitUnrecorded(coordinator.Transaction{Operations: operations}, time.Second, func(outcome *transactionOutcome) {
			added.returnTime = c.world.Now()
			added.err = outcome.err
			if outcome.err == nil {
				added.counts = []int64{parseBalance(string(outcome.Results[1].Value))}
			}
			s.startTransactions(k, maxInterval)
		})
	})
}

func (s *scriptSale) disturbClients(clients []*scriptClient) {
	c := s.cluster
	c.world.After(c.drawDuration(300*time.Millisecond), func() {
		switch k := drawElement(c, clients); {
		case s.isStopped:
			return
		case len(k.jobs) == 0:
		case c.random.IntN(2) == 0:
			k.process.Pause()
			c.world.After(c.drawDuration(3*timing.ResolveDelay), k.process.Resume)
		default:
			k.crash(drawElement(c, []func(*simworld.Process){(*simworld.Process).Kill, (*simworld.Process).PowerOff}))
		}
		s.disturbClients(clients)
	})
}

// verify checks the outcomes against the receipts and the counters, and that they are strictly serializable.
func (s *scriptSale) verify() (events map[string]int) {
	c := s.cluster
	c.t.Helper()
	s.isStopped = true
	c.runFor(3 * timing.ResolveDelay) // The last pause of a client ends.
	c.verifyTransactions()
	reader := c.newTransactionClient("")
	events = map[string]int{"committed scripts": 0, "unknown scripts that applied": 0, "refused scripts": 0}
	var applied []*sale
	for _, ended := range s.sales {
		receipt := reader.execute(newGet(ended.receiptKey))
		switch {
		case ended.err == nil:
			events["committed scripts"]++
			require.Contains(c.t, []string{"paid", fmt.Sprint(ended.counts[0])}, string(receipt.Value), "seed %d: %s", c.seed,
				ended.receiptKey)
		case errors.Is(ended.err, dispatch.ErrNotApplied) || errors.Is(ended.err, combiner.ErrPostponed):
			events["refused scripts"]++
			require.False(c.t, receipt.Found, "seed %d: %s exists after %v", c.seed, ended.receiptKey, ended.err)
		case receipt.Found:
			events["unknown scripts that applied"]++
		}
		if receipt.Found {
			applied = append(applied, ended)
		}
	}
	for index, value := range reader.readValues(s.counters...) {
		s.recordUnknownSales(applied, s.counters[index], parseBalance(value))
	}
	for _, ended := range applied {
		if ended.err == nil {
			s.record(newIncrement, ended.counters, ended.counts, ended.callTime, ended.returnTime)
		}
	}
	require.NoError(c.t, s.history.Check().Err(), "seed %d", c.seed)
	return events
}

// recordUnknownSales checks finalCount, the value of counter. It gives the counts that no reply has had to the applied
// sales without a reply, in the order of their calls. If any assignment is linearizable, that one is.
func (s *scriptSale) recordUnknownSales(applied []*sale, counter string, finalCount int64) {
	c := s.cluster
	isReturned := map[int64]bool{}
	var unknown []*sale
	for _, ended := range applied {
		if index := slices.Index(ended.counters, counter); index >= 0 && ended.err != nil {
			unknown = append(unknown, ended)
		} else if index >= 0 {
			require.False(c.t, isReturned[ended.counts[index]], "seed %d: the count of %s", c.seed, ended.receiptKey)
			isReturned[ended.counts[index]] = true
		}
	}
	require.EqualValues(c.t, len(isReturned)+len(unknown), finalCount, "seed %d: %s", c.seed, counter)
	for count := int64(1); len(unknown) > 0; count++ {
		if !isReturned[count] {
			s.record(newIncrement, []string{counter}, []int64{count}, unknown[0].callTime, c.world.Now())
			unknown = unknown[1:]
		}
	}
}

func TestScriptsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		random := newRandom(^seed)
		options := clusterOptions{seed: seed, groupCount: 2 + int(seed/2%2), scrubInterval: shortScrubInterval}
		if random.IntN(4) > 0 {
			options.logLimits = tinyLogLimits
		}
		c := startCluster(t, options)
		c.loadBulkData(randomKeyCount, 1<<(8+random.IntN(8)))
		c.operator.commitChange(newSplit(newCut(formatKey(1+random.IntN(randomKeyCount-1)), targetGroup)))
		s := c.newScriptSale()
		for _, source := range []string{
			numberedSaleScript, computedSaleScript, timedSaleScript, persistingSaleScript, auditScript, auditScript,
		} {
			if random.IntN(2) == 0 {
				s.extraKinds = append(s.extraKinds, source)
			}
		}
		clients := []*scriptClient{c.newScriptClient(), c.newScriptClient(), c.newScriptClient(), c.newScriptClient()}
		clients[3].isOutdated = seed%4 == 0
		s.startBursts(clients)
		s.startTransactions(c.newTransactionClient(""), drawElement(c, []time.Duration{30 * time.Millisecond, time.Second}))
		s.disturbClients(clients)
		if seed%7 == 0 {
			c.runFor(100 * time.Millisecond)
			c.expireSessions()
		}
		c.injectRandomFaults(random, faults)
		events := s.verify()
		maps.Copy(events, c.countEvents())
		delete(events, "scheduler changes")
		for _, k := range clients {
			events["scripts at a leader"] += k.countLeaderJobs()
			events["declined runs"] += k.countDeclinedRuns()
		}
		return events
	})
}
