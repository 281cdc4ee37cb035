package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// historyShape parameterizes generateHistory. Calls are about a millisecond apart.
type historyShape struct {
	length       int
	maxLatency   time.Duration
	unknownShare float64
	kinds        []string
	// hasOptionalSteps is for generateTransactions.
	hasOptionalSteps bool
}

var allKinds = []string{"get", "put", "delete", "hold", "cas", "put_ttl", "increment", "take"}

// referenceStore is one key of a correct store, written independently of the checker's model.
type referenceStore struct {
	value        []byte
	revision     uint64 // 0 if absent.
	lastRevision uint64
	expiresAt    time.Duration
}

func (s *referenceStore) describe(status wire.Status) wire.Result {
	return wire.Result{
		Status: status, Found: s.revision != 0, Revision: s.revision, Value: s.value, ExpiresAt: int64(s.expiresAt),
	}
}

func (s *referenceStore) apply(operation *wire.Operation, now time.Duration) wire.Result {
	if s.expiresAt != 0 && now >= s.expiresAt {
		*s = referenceStore{lastRevision: s.lastRevision}
	}
	before := s.describe(wire.StatusOK)
	if operation.Condition != wire.ConditionNone && operation.ExpectedRevision != s.revision {
		return s.describe(wire.StatusConditionFailed)
	}
	switch operation.Opcode {
	case wire.OpGet:
		return before
	case wire.OpDelete:
		*s = referenceStore{lastRevision: s.lastRevision}
		return before
	case wire.OpIncrement:
		counter, _ := strconv.ParseInt(string(s.value), 10, 64)
		if operation.HasLowerBound && counter+operation.Delta < 0 {
			return s.describe(wire.StatusOutOfBounds)
		}
		s.value = strconv.AppendInt(nil, counter+operation.Delta, 10)
	default:
		s.value = operation.Value
		s.expiresAt = 0
		if operation.Expiry != 0 {
			s.expiresAt = now + time.Duration(operation.Expiry)*time.Millisecond
		}
	}
	s.lastRevision += 3
	s.revision = s.lastRevision
	after := s.describe(wire.StatusOK)
	after.Found = before.Found && !operation.IsBlindPut()
	return after
}

func buildOperation(kind string, index int, observedRevision uint64) wire.Operation {
	put := wire.Operation{Opcode: wire.OpPut, Value: strconv.AppendInt(nil, int64(index+1)*1_000_000, 10)}
	switch kind {
	case "get":
		return wire.Operation{Opcode: wire.OpGet}
	case "delete":
		return wire.Operation{Opcode: wire.OpDelete}
	case "increment":
		return wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: 1}}
	case "take":
		return wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: -1, HasLowerBound: true}}
	case "hold":
		put.Condition = wire.ConditionAbsent
		put.Expiry = 4
	case "cas":
		put.Condition = wire.ConditionRevision
		put.ExpectedRevision = observedRevision
	case "put_ttl":
		put.Expiry = 3
	}
	return put
}

// generateHistory returns a linearizable history of one key, in the order of its calls.
func generateHistory(random *rand.Rand, shape historyShape) []Event {
	var store referenceStore
	var events []Event
	var observedRevision uint64
	drawLatency := func() time.Duration { return time.Duration(random.Int64N(int64(shape.maxLatency))) }
	for index, now := 0, shape.maxLatency*10; index < shape.length; index++ {
		now += time.Duration(random.Int64N(int64(2*time.Millisecond))) + 1
		operation := buildOperation(shape.kinds[random.IntN(len(shape.kinds))], index, observedRevision)
		if operation.Opcode.IsWrite() && random.Float64() < shape.unknownShare {
			if random.IntN(2) == 0 {
				store.apply(&operation, now)
			}
			events = append(events, NewEvent(&operation, now-5*drawLatency()))
			continue
		}
		event := NewEvent(&operation, now-drawLatency())
		result := store.apply(&operation, now)
		event.Complete(&result, now+drawLatency())
		events = append(events, event)
		if random.IntN(2) == 0 {
			observedRevision = result.Revision
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Call, b.Call) })
	return events
}

// monitorHistory feeds events to a monitor, which advances after about every batchLength of them.
func monitorHistory(events []Event, options Options, batchLength int) *Monitor {
	events = slices.SortedFunc(slices.Values(events), func(a, b Event) int { return cmp.Compare(a.Call, b.Call) })
	monitor := NewMonitor([]string{"key"}, options)
	for index := range events {
		if index%batchLength == 0 {
			monitor.Advance(events[max(index-batchLength/2, 0)].Call)
		}
		monitor.Add(0, &events[index])
	}
	return monitor
}
