package combiner

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

type steppedClock struct {
	platform.Platform
	now time.Duration
}

func (c *steppedClock) Monotonic() time.Duration { return c.now }

func TestLeaderDeclinesASlowScriptButNoPreemptedOne(t *testing.T) {
	for name, test := range map[string]struct {
		intervalCount int
		interval      time.Duration
		expected      wire.RunOutcome
	}{
		"preempted":       {maxPreemptionCount, 20 * time.Millisecond, wire.RunCommitted},
		"many fast steps": {100, 100 * time.Microsecond, wire.RunDeclined},
		"slow steps":      {maxPreemptionCount + 1, 20 * time.Millisecond, wire.RunDeclined},
	} {
		clock := &steppedClock{}
		interpreter := NewInterpreter(clock, func(_ *Call, _ *View, isInterrupted func() bool) ([]byte, error) {
			for range test.intervalCount {
				clock.now += test.interval
				if isInterrupted() {
					return nil, errors.New("the script is interrupted")
				}
			}
			return nil, nil
		})
		program := EncodeProgram([]Call{{Source: []byte("return")}})
		require.Equal(t, test.expected, interpreter.Evaluate(program, emptySource{}).Outcome, name)
	}
}

// emptySource serves scripts that use no key.
type emptySource struct{ semantics.RecordSource }

func (emptySource) GetClusterVersion() uint32 { return version.MaxCluster }
