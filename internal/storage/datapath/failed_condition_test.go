package datapath

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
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
	var violation error
	if holdCost < readCost/2 {
		violation = fmt.Errorf("a failed condition costs only %.1f, and a get of its value %.0f", holdCost, readCost)
	}
	knownbug.ExpectFailure(t, "writer-slows-its-group", "a failed condition costs only", violation)
}
