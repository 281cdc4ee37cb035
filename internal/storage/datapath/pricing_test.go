package datapath

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

func TestReadsArePricedByTheirResults(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	loadSampler := l.server.config.Sampler
	c.run(newPut("large", strings.Repeat("x", 32<<10)))
	c.run(newPut("small", "x"))
	measureCost := func(term uint64, operation wire.Operation) float64 {
		loadSampler.SetFence(sampler.Fence{SchedulerTerm: term, GroupTerm: 1}, 0)
		c.run(operation)
		return loadSampler.Tick(sampler.TickInterval).OfferedLoad * sampler.TickInterval.Seconds()
	}
	require.Less(t, measureCost(1, newGet("small")), 1.0)
	require.Greater(t, measureCost(2, newGet("large")), 20.0)
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte("a"), Options: wire.Options{Limit: 1}}
	require.Greater(t, measureCost(3, scan), 20.0)
}

func TestLongScansCountByTheirResultsAndAreAdmittedByTheirLimits(t *testing.T) {
	const keyCount, scanCount = 500, 100
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	for index := range keyCount {
		c.run(newPut("k"+strconv.Itoa(index), "v"))
	}
	loadSampler := l.server.config.Sampler
	loadSampler.SetFence(sampler.Fence{SchedulerTerm: 1, GroupTerm: 1}, 0)
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte("a"), Options: wire.Options{Limit: wire.MaxScanLimit}}
	c.queue(1, slices.Repeat([]wire.Operation{scan}, scanCount)...)
	l.serve()
	shedCount := float64(l.server.GetStats().Refused[wire.StatusOverloaded])
	require.Greater(t, shedCount, scanCount/2.0)
	window := loadSampler.Tick(time.Second)
	cost := sampler.MeasureReadCost(0, keyCount)
	require.InEpsilon(t, scanCount*cost, window.OfferedLoad, 0.01)
	require.InEpsilon(t, (scanCount-shedCount)*cost, window.ServedLoad, 0.01)
	require.InEpsilon(t, shedCount*cost, window.ShedLoad, 0.01)
}
