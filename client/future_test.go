//go:build !race

package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// echoingEngine answers each operation at once, with its key as the value.
type echoingEngine struct {
	watch.Engine
	result wire.Result
}

func (e *echoingEngine) Submit(operation *wire.Operation, _ time.Duration, done dispatch.Callback, token uint64) error {
	e.result = wire.Result{Status: wire.StatusOK, Found: true, Value: operation.Key}
	done(token, &e.result, nil)
	return nil
}

func TestGetAllocatesOnlyItsFutureAndValue(t *testing.T) {
	c := &Client{platform: platform.New(), engine: &echoingEngine{}, timeout: time.Second}
	ctx := t.Context()
	first := c.GetAsync(ctx, "a longer key")
	allocationCount := testing.AllocsPerRun(100, func() {
		if result, err := c.Get(ctx, "key"); err != nil || string(result.Value) != "key" {
			t.Errorf("the result has value %q and error %v", result.Value, err)
		}
	})
	require.LessOrEqual(t, allocationCount, 4.0, "the future, its channel, its callback and the value")
	result, err := first.Wait()
	require.NoError(t, err)
	require.Equal(t, "a longer key", string(result.Value))
}
