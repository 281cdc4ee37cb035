package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"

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
}

func (l *orderLedger) add(order orderRecord, outcome checker.TransactionOutcome, seats *checker.Transaction) {
	switch {
	case outcome.Results != nil:
		l.acknowledged.count++
		l.acknowledged.sum += order
	case errors.Is(outcome.Err, dispatch.ErrUnknownOutcome):
		l.unknown[order] = seats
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
