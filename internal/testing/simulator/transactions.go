package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// batchesPerStep is the number of transactions that stand for those of one stream and step.
	batchesPerStep = 24
	// lockRate is the transactions per second that a prepared counter admits without a loan, if its dataset has at most
	// maxContendedKeyCount keys. Other keys never conflict.
	lockRate             = 500
	maxContendedKeyCount = 1000
	// A two-phase commit that has waited for abortDelay costs abortFactor times as much. The coordinators' gates keep 85%
	// of the goodput in an overload.
	abortDelay  = 250 * time.Millisecond
	abortFactor = 1 / 0.85
)

// transactionBatch is waiting transactions of one stream and step, which all count as having the same keys.
type transactionBatch struct {
	*stream
	scheduledAt time.Duration
	count       int64
	steps       []transactionStep
	isReadOnly  bool
	// isCounted is true once the clients have reported the batch as held back.
	isCounted bool
	// requests and lockedKeys follow from the routes. requests is nil if they have changed.
	requests   []groupRequest
	lockedKeys []string
}

type transactionStep struct {
	wire.Operation
	isContended bool
}

func isContended(step transactionStep) bool { return step.isContended }

// groupRequest is one operation of the transaction protocol.
type groupRequest struct {
	group     *group
	operation wire.Operation
	cost      float64
}

// offerTransactions draws the arrivals of the current step, of which played expects meanCount.
func (s *simulation) offerTransactions(played *stream, meanCount float64) {
	if meanCount <= 0 {
		return
	}
	count := drawPoisson(meanCount, s.random)
	played.recorder.RecordStart(s.now, count)
	for remainingBatchCount := min(count, batchesPerStep); remainingBatchCount > 0; remainingBatchCount-- {
		batch := &transactionBatch{stream: played, scheduledAt: s.now, count: count / remainingBatchCount}
		count -= batch.count
		s.drawSteps(batch)
		s.transactions = append(s.transactions, batch)
	}
}

func (s *simulation) drawSteps(batch *transactionBatch) {
	draw := batch.chooser.NextTransaction(s.random, s.now)
	batch.isReadOnly = !draw.Operation.IsWrite()
	addStep := func(opcode wire.Opcode, key []byte, data *dataset) {
		next := transactionStep{Operation: wire.Operation{Opcode: opcode, Sequence: uint64(len(batch.steps)), Key: key}}
		next.isContended = opcode == wire.OpIncrement && data.KeyCount() <= maxContendedKeyCount
		if opcode == wire.OpPut {
			next.Value = data.getValue()
			data.writeCount += float64(batch.count)
		}
		batch.steps = append(batch.steps, next)
	}
	opcode := wire.OpPut
	if batch.isReadOnly {
		opcode = wire.OpGet
	}
	for offset := range int64(draw.BlockSize) {
		addStep(opcode, batch.data.AppendKey(nil, draw.Instance, draw.Index+offset), batch.data)
	}
	if orders := batch.OrderDataset; draw.Operation == scenario.Order {
		uuid := scenario.UUID{s.random.Uint64(), s.random.Uint64()}
		addStep(wire.OpPut, orders.AppendNewKey(nil, s.random.Int64N(orders.KeyCount()), uuid), s.datasets[orders.Index])
	}
	if draw.Operation == scenario.Checkout {
		for _, counters := range batch.CounterDatasets {
			instance, index := counters.DrawCounter(s.random, draw.Instance)
			addStep(wire.OpIncrement, counters.AppendKey(nil, instance, index), s.datasets[counters.Index])
		}
	}
}

// planRequests sets the operations that a coordinator sends for one transaction of batch, and the keys that it locks.
func (s *simulation) planRequests(batch *transactionBatch) {
	batch.lockedKeys = nil
	groups := make([]keyspace.GroupID, len(batch.steps))
	stepsByGroup := map[keyspace.GroupID][]byte{}
	for index := range batch.steps {
		route, _ := s.serving.Find(batch.steps[index].Key)
		groups[index] = route.Group
		stepsByGroup[route.Group] = batch.steps[index].Append(stepsByGroup[route.Group])
	}
	addRequest := func(index int, opcode wire.Opcode, transaction wire.Transaction) {
		operation := wire.Operation{Opcode: opcode, Key: batch.steps[index].Key, Value: transaction.Append(nil)}
		if opcode == wire.OpCommit && batch.IsIdempotent {
			operation.IdempotencyKey = []byte("idempotency key")
		}
		batch.requests = append(batch.requests, groupRequest{
			group: s.getGroup(groups[index]), operation: operation, cost: sampler.EstimateOperationCost(&operation),
		})
	}
	if batch.isReadOnly {
		for index, group := range groups {
			if slices.Index(groups, group) != index {
				continue
			}
			addRequest(index, wire.OpMultiGet, wire.Transaction{Steps: stepsByGroup[group]})
			if len(stepsByGroup) > 1 {
				addRequest(index, wire.OpMultiGet, wire.Transaction{Steps: encodeChecks(stepsByGroup[group])})
			}
		}
		return
	}
	anchorIndex := 0
	if !batch.IsIdempotent || !s.HasNoLoans && slices.ContainsFunc(batch.steps, isContended) {
		anchorIndex = batch.selectAnchor(groups)
	}
	commit := wire.Transaction{Steps: stepsByGroup[groups[anchorIndex]]}
	for index, prepared := range batch.steps {
		if groups[index] == groups[anchorIndex] {
			continue
		}
		commit.ID.Random = 1
		commit.Participants = wire.AppendBytes(commit.Participants, prepared.Key)
		addRequest(index, wire.OpPrepare,
			wire.Transaction{ID: commit.ID, Anchor: batch.steps[anchorIndex].Key, Steps: prepared.Append(nil)})
		addRequest(index, wire.OpFinish, wire.Transaction{ID: commit.ID})
		switch {
		case !prepared.isContended:
		case s.HasNoLoans:
			batch.lockedKeys = append(batch.lockedKeys, string(prepared.Key))
		default:
			loan := wire.Loan{ID: commit.ID, Record: wire.Record{Key: prepared.Key}}
			commit.Loans = loan.Append(commit.Loans)
			commit.Steps = prepared.Append(commit.Steps)
		}
	}
	addRequest(anchorIndex, wire.OpCommit, commit)
	if len(commit.Participants) > 0 {
		addRequest(anchorIndex, wire.OpForget, wire.Transaction{ID: commit.ID})
	}
}

// encodeChecks returns the second round of a read with the given steps.
func encodeChecks(steps []byte) (checks []byte) {
	var check wire.Operation
	for transaction := (wire.Transaction{Steps: steps}); transaction.NextStep(&check); {
		check.Condition = wire.ConditionRevision
		checks = check.Append(checks)
	}
	return checks
}

// selectAnchor returns the index of the step whose group a coordinator leaves unlocked. groups holds each step's.
func (b *transactionBatch) selectAnchor(groups []keyspace.GroupID) (anchorIndex int) {
	scores := map[keyspace.GroupID]int{}
	for index, group := range groups {
		scores[group]++
		if b.steps[index].isContended {
			scores[group] += len(groups)
		}
	}
	for index, group := range groups {
		if scores[group] > scores[groups[anchorIndex]] {
			anchorIndex = index
		}
	}
	return anchorIndex
}

// serveTransactions serves the oldest transactions that their groups and locks permit in this step.
func (s *simulation) serveTransactions() {
	s.expireTransactions(s.now - s.Scenario.Timeout)
	if len(s.transactions) == 0 {
		return
	}
	allowances := make([]float64, len(s.groups))
	for index, member := range s.groups {
		allowances[index] = member.getTransactionAllowance()
	}
	lockCounts := map[string]int64{}
	for _, batch := range s.transactions {
		if batch.requests == nil {
			s.planRequests(batch)
		}
		factor := 1.0
		if len(batch.requests) > 1 && !batch.isReadOnly && s.now-batch.scheduledAt >= abortDelay {
			factor = abortFactor
		}
		count := batch.count
		for _, request := range batch.requests {
			count = min(count, max(0, int64(math.Ceil(allowances[request.group.id-1]/(factor*request.cost)))))
		}
		for _, key := range batch.lockedKeys {
			count = min(count, int64(lockRate*step.Seconds())-lockCounts[key])
		}
		if count > 0 {
			for _, key := range batch.lockedKeys {
				lockCounts[key] += count
			}
			for _, request := range batch.requests {
				allowances[request.group.id-1] -= factor * request.cost * float64(count)
			}
			s.completeTransactions(batch, count, factor)
		}
		if batch.count > 0 && !batch.isCounted {
			batch.reportHeldBack()
		}
	}
	s.transactions = slices.DeleteFunc(s.transactions, func(batch *transactionBatch) bool { return batch.count == 0 })
}

// getTransactionAllowance returns the cost of the transactions that the group can serve in this step: what its other
// operations leave, and at least half of its capacity.
func (g *group) getTransactionAllowance() float64 {
	if !g.isAvailable() {
		return 0
	}
	otherCost := 0.0
	for _, load := range g.arrivals {
		otherCost += float64(load.count) * load.flow.work
	}
	for _, queue := range g.queues {
		otherCost += queue.work
	}
	available := g.getStepCapacity() + min(g.budget, 0)
	return max(available-otherCost, available/2)
}

// completeTransactions ends count transactions of batch, each of which costs factor times its requests.
func (s *simulation) completeTransactions(batch *transactionBatch, count int64, factor float64) {
	for _, request := range batch.requests {
		member := request.group
		cost := request.cost * float64(count)
		member.budget = min(member.budget, 0) - factor*cost
		if batch.isCounted && request.operation.Opcode.HasSteps() {
			request.operation.Flags = wire.FlagCounted
		} else {
			member.countOfferedCost(cost)
		}
		recorder := member.sampler.StartFrame()
		recorder.RecordMany(&request.operation, float64(count))
		recorder.Finish()
		member.sampler.RecordServed(cost)
	}
	outcome := result.Changed
	if batch.isReadOnly {
		outcome = result.Succeeded
	}
	latency := s.now - batch.scheduledAt + idleLatency*time.Duration(min(len(batch.requests), 2))
	batch.recorder.RecordEnd(batch.scheduledAt, latency, outcome, count)
	batch.count -= count
}

// reportHeldBack describes the batch to its groups as a client does: as single writes or reads of each request's key.
func (b *transactionBatch) reportHeldBack() {
	b.isCounted = true
	for _, request := range b.requests {
		if !request.operation.Opcode.HasSteps() || !request.group.isAvailable() {
			continue
		}
		held := wire.HeldBack{Opcode: wire.OpGet, Key: request.operation.Key}
		if !b.isReadOnly {
			held.Opcode = wire.OpPut
		}
		cost := request.cost * float64(b.count)
		held.Count = uint32(math.Round(cost / sampler.EstimateCost(held.Opcode, len(held.Key), 0)))
		request.group.countOfferedCost(cost)
		recorder := request.group.sampler.StartFrame()
		recorder.RecordHeldBack(&held)
		recorder.Finish()
	}
}

func (g *group) countOfferedCost(cost float64) {
	g.offeredWork += cost
	g.recentCost += cost
	g.untickedCost += cost
}

// expireTransactions fails the transactions that were scheduled at or before deadline.
func (s *simulation) expireTransactions(deadline time.Duration) {
	for len(s.transactions) > 0 && s.transactions[0].scheduledAt <= deadline {
		batch := s.transactions[0]
		batch.recorder.RecordEnd(batch.scheduledAt, math.MaxInt64, result.Failed, batch.count)
		s.transactions = s.transactions[1:]
	}
}
