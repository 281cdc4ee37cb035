package datapath

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

var getCost = sampler.EstimateCost(wire.OpGet, 1, 0)

// measureOfferedCost returns the load that a leader reports after a client with role has sent operations, then
// held, and then laterOperations.
func measureOfferedCost(
	t *testing.T, role transport.Role, operations []wire.Operation, held wire.HeldBack, laterOperations ...wire.Operation,
) float64 {
	return newOwner(t).connect("client", role).measureOfferedCost(operations, held, laterOperations...)
}

func (c *client) measureOfferedCost(
	operations []wire.Operation, held wire.HeldBack, laterOperations ...wire.Operation,
) float64 {
	l := c.leader
	t := l.t
	load := l.server.config.Sampler
	load.SetFence(sampler.Fence{SchedulerTerm: 1, GroupTerm: 1, Nonce: 1}, 0)
	l.world.RunFor(settleTime)
	if len(operations) > 0 {
		c.queue(1, operations...)
	}
	report := l.newRequest(c.session.Random, 1, laterOperations...)
	report.HeldBack = held.Append(nil)
	c.conn.Send(transport.KindData, report.Append(nil))
	l.world.RunFor(settleTime)
	l.serve()
	require.False(t, c.isClosed)
	offeredCost := load.Tick(time.Second).OfferedLoad
	c.conn.Close()
	l.world.RunFor(settleTime)
	require.Empty(t, l.server.reportCredits)
	return offeredCost
}

func TestReadRoleReportsOnlyAMultipleOfItsOwnLoad(t *testing.T) {
	gets := slices.Repeat([]wire.Operation{newGet("a")}, 100)
	flood := wire.HeldBack{Opcode: wire.OpPut, Key: []byte("a"), Size: wire.MaxValueSize, Count: math.MaxUint32}
	require.Zero(t, measureOfferedCost(t, transport.RoleRead, nil, flood))
	require.LessOrEqual(t, measureOfferedCost(t, transport.RoleRead, gets, flood), (maxHeldBackRatio+1.01)*100*getCost)

	backlog := wire.HeldBack{Opcode: wire.OpGet, Key: []byte("a"), Count: 1000}
	require.InEpsilon(t, 1100*getCost, measureOfferedCost(t, transport.RoleRead, gets, backlog), 0.001)
	require.InEpsilon(t, 1000*getCost, measureOfferedCost(t, transport.RoleWrite, nil, backlog), 0.001)

	counted := newGet("a")
	counted.Flags = wire.FlagCounted
	reported := slices.Repeat([]wire.Operation{counted}, 1000)
	require.InEpsilon(t, 1000*getCost, measureOfferedCost(t, transport.RoleRead, nil, backlog, reported...), 0.002,
		"operations that were reported without credit count when they arrive")
}

func TestEmptyScanCountsAsLittleLoad(t *testing.T) {
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte("a"), Value: []byte("b")}
	scan.Limit = wire.MaxScanLimit
	cost := measureOfferedCost(t, transport.RoleRead, []wire.Operation{scan}, wire.HeldBack{Opcode: wire.OpGet})
	require.LessOrEqual(t, cost, 100*getCost)
}

// A leader cannot verify what a client holds back.
func TestReaderOverstatesItsBacklog(t *testing.T) {
	gets := slices.Repeat([]wire.Operation{newGet("a")}, 100)
	unsent := wire.HeldBack{Opcode: wire.OpGet, Key: []byte("a"), Count: math.MaxUint32}
	var violation error
	if cost := measureOfferedCost(t, transport.RoleRead, gets, unsent); cost > 200*getCost {
		violation = fmt.Errorf("100 gets and a false backlog counted as %.0f gets", cost/getCost)
	}
	knownbug.ExpectFailure(t, "read-role-reports-false-load", "a false backlog counted as", violation)
}
