package datapath

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

func TestReadsBehindAFullSocketCountAsUnservedAndThenAsShed(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	loadSampler := l.server.config.Sampler
	c.run(newPut("a", strings.Repeat("v", 32<<10)))
	loadSampler.SetFence(sampler.Fence{SchedulerTerm: 1, GroupTerm: 1}, 0)
	c.queue(1, slices.Repeat([]wire.Operation{newGet("a")}, 1000)...)
	c.process.Pause()
	l.serve()
	l.world.RunFor(timing.MaxParkTime)
	window := loadSampler.Tick(timing.ColdWindow)
	require.Less(t, window.ServedLoad, 0.8*window.OfferedLoad)
	require.Positive(t, window.ShedLoad)
}

func TestOperationsAreFoundInTheOrderOfTheirResults(t *testing.T) {
	request := newOwner(t).newRequest(1, 1, newGet("a"), newGet("b"), newGet("c"))
	finder := operationFinder{operations: request.Operations}
	require.Equal(t, "b", string(finder.findOperation(2).Key))
	require.Equal(t, "c", string(finder.findOperation(3).Key))
	require.Equal(t, "a", string(finder.findOperation(1).Key), "a cache miss is answered last")
}

func TestOutboxOfManyConnectionsHoldsFewBytes(t *testing.T) {
	const connectionCount = 64
	for _, valueSize := range []int{fullFrameSize - 1024, wire.MaxValueSize} {
		l := newOwner(t, func(config *Config) { config.QueueBytes = 1 << 30 })
		responses := l.server.newOutbox()
		result := wire.Result{Sequence: 1, Status: wire.StatusOK, Found: true, Value: make([]byte, valueSize)}
		for index := range connectionCount {
			c := l.connect(strconv.Itoa(index), transport.RoleRead)
			c.conn.Close()
			responses.addResponse(&origin{conn: c.conn}, &wire.Response{Results: result.Append(nil)})
			heldBytes := 0
			for _, frame := range responses.frames {
				heldBytes += cap(frame.payload)
			}
			require.Less(t, heldBytes, 2*maxRetainedFrameSize)
		}
		responses.flush()
	}
}
