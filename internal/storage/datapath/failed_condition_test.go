package datapath

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Both return the value, and admission and the scheduler go by the cost.
func TestFailedConditionCostsAsMuchAsAGet(t *testing.T) {
	large := newPut("a", strings.Repeat("v", wire.MaxValueSize/2))
	hold := newPut("a", "v")
	hold.Condition = wire.ConditionAbsent
	measureCost := func(operations ...wire.Operation) float64 {
		return measureOfferedCost(t, transport.RoleWrite, operations, wire.HeldBack{Opcode: wire.OpGet})
	}
	holdCost := measureCost(large, hold) - measureCost(large)
	readCost := measureCost(large, newGet("a")) - measureCost(large)
	require.GreaterOrEqual(t, holdCost, readCost/2)
}
