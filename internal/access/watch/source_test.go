package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The first replica has dropped the events, and the second has 1 MiB of them.
func TestAnswerBeyondTheBudgetFailsAsOverloaded(t *testing.T) {
	world := simworld.NewWorld(1)
	for address, response := range map[string]*pb.ReadChangesResponse{
		"restarted": {ExpiryReason: "a restart"}, "complete": {Blocks: make([]byte, 1<<20)},
	} {
		replica := world.NewProcess(address, transport.RoleNode)
		mux := &transport.Mux{}
		rpc.Handle(rpc.NewServer(mux), api.ReadChanges, replica.NewExecutor("feed"),
			func(_ *pb.ReadChangesRequest, reply func(*pb.ReadChangesResponse, error)) { reply(response, nil) })
		_, err := replica.Listen(address, mux)
		require.NoError(t, err)
	}
	for memoryBytes, expected := range map[int]error{1 << 20: dispatch.ErrOverloaded, 2 << 20: nil} {
		process := world.NewProcess(fmt.Sprint("gateway-", memoryBytes), transport.RoleWrite)
		memory := budget.New(memoryBytes, func() int { return 0 })
		source := NewDirectSource(process, process, process.NewExecutor("watch"), nil, func() []string { return nil })
		source.SetBudget(memory)
		source.setAddresses(1, []string{"complete", "restarted"})
		var outcomes []error
		source.ReadChanges(&pb.ReadChangesRequest{Group: 1}, func(response *pb.ReadChangesResponse, err error) {
			require.Empty(t, response.GetExpiryReason())
			outcomes = append(outcomes, err)
		})
		world.RunFor(time.Second)
		require.Len(t, outcomes, 1)
		require.ErrorIs(t, outcomes[0], expected)
		require.Empty(t, source.groups[1].retryTimes)
		require.Zero(t, memory.Used())
	}
}
