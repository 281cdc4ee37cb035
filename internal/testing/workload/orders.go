package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// orderTagBits is the size of the tag that ends the UUID of each order, and distinguishes the orders of one run.
const orderTagBits = 48

// orderRecord is the hash of an order's key and value.
type orderRecord uint64

func hashOrder(key, value []byte) orderRecord {
	return orderRecord(xxhash.Sum64(key) ^ xxhash.Sum64(value))
}

// orderSet identifies a set of orders in constant space.
type orderSet struct {
	count int64
	sum   orderRecord
}

// orderLedger holds the outcomes of orders.
type orderLedger struct {
	acknowledged orderSet
	// unknown maps each order with an unknown outcome to the history of its seats, or to nil if none is sampled.
	unknown map[orderRecord]*checker.Transaction
	// unflushed lists those with sampled seats since the last flush.
	unflushed []*unknownOrder
}

// unknownOrder is an order with sampled seats and an unknown outcome.
type unknownOrder struct {
	key   string
	seats *checker.Transaction
	// isStored is set once a read that ended at readTime has found key.
	isStored bool
	readTime time.Duration
}

// orderProber reads the keys of unknown orders, because a stored one shows that its seats were written too. The first
// read follows the outcome at once, while the serial monitor has the other operations on those seats.
type orderProber struct {
	pool *clientPool

	mutex sync.Mutex
	// unread and submitted hold the orders before and from their first read. stored has the unconfirmed ones found.
	unread, submitted, stored []*unknownOrder
}

// addOrders takes orders whose seats the serial monitor has.
func (p *orderProber) addOrders(orders []*unknownOrder) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unread = append(p.unread, orders...)
}

// readOrders reads the unread orders, or with isFinal all of them.
func (p *orderProber) readOrders(ctx context.Context, isFinal bool) error {
	p.mutex.Lock()
	orders := p.unread
	p.unread = nil
	p.submitted = append(p.submitted, orders...)
	if isFinal {
		orders = p.submitted
	}
	p.mutex.Unlock()
	if len(orders) == 0 {
		return nil
	}
	return p.pool.runBulk(ctx, &bulkJob{
		count: int64(len(orders)),
		build: func(index int64, operation *wire.Operation) {
			operation.Opcode = wire.OpGet
			operation.Flags = wire.FlagOmitValues
			operation.Key = append(operation.Key, orders[index].key...)
		},
		handle: func(index int64, result *wire.Result) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if order := orders[index]; result.Found && !order.isStored {
				order.isStored = true
				order.readTime = p.pool.platform.Monotonic()
				p.stored = append(p.stored, order)
			}
		},
	})
}

// confirmCommits passes the orders that were found since its last call to monitor.
func (p *orderProber) confirmCommits(monitor *checker.SerialMonitor) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, order := range p.stored {
		monitor.ConfirmCommit(order.seats, order.readTime)
	}
	p.stored = nil
}

func (l *orderLedger) add(
	order orderRecord, key string, outcome checker.TransactionOutcome, seats *checker.Transaction,
) {
	switch {
	case outcome.Results != nil:
		l.acknowledged.count++
		l.acknowledged.sum += order
	case errors.Is(outcome.Err, dispatch.ErrUnknownOutcome):
		l.unknown[order] = seats
		if seats != nil {
			l.unflushed = append(l.unflushed, &unknownOrder{key: key, seats: seats})
		}
	}
}

// checkOrders scans the order datasets. They must hold exactly the acknowledged orders of this run, and of those with
// unknown outcomes at least the ones whose seats were seen. The serial monitor must have finished.
func (v *verifier) checkOrders(ctx context.Context, report *checker.Report) error {
	expected := orderLedger{unknown: map[orderRecord]*checker.Transaction{}}
	for _, buffer := range v.buffers {
		expected.acknowledged.count += buffer.orders.acknowledged.count
		expected.acknowledged.sum += buffer.orders.acknowledged.sum
		maps.Copy(expected.unknown, buffer.orders.unknown)
	}
	var stored orderSet
	tag := fmt.Appendf(nil, "-%0*x", orderTagBits/4, v.run.orderTag)
	addRecord := func(record *wire.Record) {
		order := hashOrder(record.Key, record.Value)
		if _, isUnknown := expected.unknown[order]; isUnknown {
			delete(expected.unknown, order)
		} else if bytes.Contains(record.Key, tag) {
			stored.count++
			stored.sum += order
		}
	}
	var spans keyspace.Intervals
	for _, stream := range v.run.scenario.Streams {
		if stream.Weights[scenario.Order] > 0 {
			spans = spans.Add(stream.OrderDataset.NewKeySpan())
		}
	}
	for _, span := range spans {
		if err := v.run.pool.scanSpan(ctx, span, addRecord); err != nil {
			return fmt.Errorf("scan the orders: %w", err)
		}
	}
	report.OrdersChecked += stored.count
	if stored != expected.acknowledged {
		report.AddViolation(checker.CheckSerializable,
			"the %d stored orders with known outcomes (hash %016x) are not the %d acknowledged ones (hash %016x)",
			stored.count, stored.sum, expected.acknowledged.count, expected.acknowledged.sum)
	}
	for _, seats := range expected.unknown {
		if seats != nil && seats.IsObserved {
			access := seats.Accesses[0]
			report.AddViolation(checker.CheckSerializable, "key %q was held by %v, but that order is not stored",
				v.sample.keys[access.KeyIndex], access.Event)
		}
	}
	return nil
}
