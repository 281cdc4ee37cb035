package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// keyCollector answers every operation at once, and collects the idempotency keys by opcode.
type keyCollector struct {
	dispatch.Submitter
	keys map[wire.Opcode]map[string]bool
}

func (c keyCollector) Submit(operation *wire.Operation, _ time.Duration, done dispatch.Callback, token uint64) error {
	c.keys[operation.Opcode][string(operation.IdempotencyKey)] = true
	done(token, &wire.Result{Status: wire.StatusOK}, nil)
	return nil
}

func TestEachWriteOfAnIdempotentStreamHasANewKey(t *testing.T) {
	played := parseScenario(t, `{duration: 1s, datasets: [{name: d, key: k, count: 1}],
  streams: [{name: s, dataset: d, operations: {cas: 1}, idempotent: true, rate: 1000}]}`, 0)
	collector := keyCollector{keys: map[wire.Opcode]map[string]bool{wire.OpGet: {}, wire.OpPut: {}}}
	pool := &clientPool{platform: platform.New(), threads: []*thread{{engines: []dispatch.Submitter{collector}}}}
	for range 2 { // A repeated run must not reuse the keys.
		r := &run{scenario: played, pool: pool, options: Options{Shard: Shard{Count: 1}}}
		g := newGenerator(r, 0, []*scenario.Chooser{played.Streams[0].NewChooser(0, 1)})
		for range 50 {
			g.startTask(&g.streams[0], 0)
		}
	}
	require.Len(t, collector.keys[wire.OpPut], 100)
	require.Equal(t, map[string]bool{"": true}, collector.keys[wire.OpGet])
}
