package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// stockSource has a large stock in each key that begins with "s", and no other key.
type stockSource struct{}

func (stockSource) IsOwned([]byte) bool       { return true }
func (stockSource) GetClusterVersion() uint32 { return version.MaxCluster }
func (stockSource) IsInFeed([]byte) bool      { return false }

func (stockSource) ReadRecord(key []byte) (record semantics.Record, _ wire.RunOutcome) {
	if key[0] == 's' {
		record = semantics.Record{Present: true, Revision: 1, Value: []byte("1000000000")}
	}
	return record, 0
}

func BenchmarkEvaluation(b *testing.B) {
	const stock = "if tonumber(redis.call('GET', KEYS[1])) < 1 then return -1 end "
	for _, script := range []struct {
		name, source string
		callCount    int
	}{
		{"stock", stock + "return redis.call('DECR', KEYS[1])", 63},
		{"checkout", stock + `if redis.call('EXISTS', KEYS[2]) == 1 or tonumber(redis.call('GET', KEYS[3]) or '0') >= 1000
			then return -1 end redis.call('SET', KEYS[2], 'buyer', 'EX', 600) redis.call('INCR', KEYS[3])
			return redis.call('DECR', KEYS[1])`, 63},
		{"search", "local sum = 0 for i = 1, 100 do sum = sum + tonumber(redis.call('GET', 's' .. i)) end return sum", 1},
	} {
		b.Run(script.name, func(b *testing.B) {
			var calls []combiner.Call
			for index := range script.callCount {
				keys := [][]byte{[]byte("stock"), fmt.Append(nil, "place/", index), fmt.Append(nil, "user/", index)}
				calls = append(calls, combiner.Call{Source: []byte(script.source), Keys: keys})
			}
			program := combiner.EncodeProgram(calls)
			interpreter := NewInterpreter(&manualClock{Platform: platform.New()})
			var effects semantics.Effects
			for b.Loop() {
				effects = interpreter.Evaluate(program, stockSource{})
			}
			require.Equal(b, wire.RunCommitted, effects.Outcome)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(calls)), "ns/call")
			b.ReportMetric(effects.Cost/float64(len(calls)), "cost/call")
		})
	}
}
