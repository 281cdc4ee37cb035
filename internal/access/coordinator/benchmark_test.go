package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// instantSubmitter answers each operation before Submit returns. Its group has the keys that begin with "s".
type instantSubmitter struct {
	dispatch.Submitter
	// results has the storage of one result for each opcode, and for a refusal at index 0.
	results [wire.OpForget + 1]wire.Result
}

func (*instantSubmitter) GetClusterTime() int64 { return 1 }

func (s *instantSubmitter) Submit(
	operation *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64,
) error {
	body := operation.GetTransaction()
	result := &s.results[operation.Opcode]
	result.Status = wire.StatusOK
	header := wire.TransactionResult{Time: 1}
	result.Value = header.Append(result.Value[:0])
	var step wire.Operation
	for body.NextStep(&step) {
		if body.ID.IsZero() && step.Key[0] != 's' {
			refused := wire.Result{Sequence: step.Sequence, Status: wire.StatusNotOwned, Revision: 2}
			result = &s.results[0]
			*result = wire.Result{Status: wire.StatusNotOwned, Value: refused.Append(header.Append(result.Value[:0]))}
			break
		}
		result.Value = (&wire.Result{Sequence: step.Sequence, Status: wire.StatusOK}).Append(result.Value)
	}
	callback(token, result, nil)
	return nil
}

// BenchmarkTransaction measures the coordinator alone, with the decoding of the steps by the submitter.
func BenchmarkTransaction(b *testing.B) {
	for name, keys := range map[string]string{
		"one group": "seat/1 seat/2 seat/3 seat/4", "two groups": "seat/1 seat/2 seat/3 seat/4 order/1",
	} {
		b.Run(name, func(b *testing.B) {
			c := New(Config{Platform: platform.New(), Submitter: &instantSubmitter{}})
			defer c.Close(func() {})
			transaction := newPuts(keys)
			successCount := 0
			countSuccess := func(_ uint64, outcome *Outcome, err error) {
				if err == nil && outcome.Status == wire.StatusOK {
					successCount++
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				_ = c.Submit(&transaction, time.Hour, countSuccess, 0) // A refusal is missing from successCount.
			}
			require.Equal(b, b.N, successCount)
		})
	}
}
