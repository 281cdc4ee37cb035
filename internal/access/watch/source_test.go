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

// startReplicaPair returns a function that reads from a group whose leader has dropped the events. That is asked
// first. answerAsFollower serves the other replica.
func startReplicaPair(
	t *testing.T, answerAsFollower func(*pb.ReadChangesRequest) error,
) (readChanges func(isLinearizable bool) (*pb.ReadChangesResponse, error)) {
	world := simworld.NewWorld(1)
	for _, address := range []string{"leader", "follower"} {
		replica := world.NewProcess(address, transport.RoleNode)
		mux := &transport.Mux{}
		rpc.Handle(rpc.NewServer(mux), api.ReadChanges, replica.NewExecutor("feed"),
			func(request *pb.ReadChangesRequest, reply func(*pb.ReadChangesResponse, error)) {
				if address == "leader" {
					reply(&pb.ReadChangesResponse{ExpiryReason: "a restart"}, nil)
				} else {
					reply(&pb.ReadChangesResponse{Blocks: []byte("events")}, answerAsFollower(request))
				}
			})
		_, err := replica.Listen(address, mux)
		require.NoError(t, err)
	}
	process := world.NewProcess("gateway", transport.RoleWrite)
	source := NewDirectSource(process, process, process.NewExecutor("watch"), []string{"catalog"},
		func() []string { return nil })
	source.setAddresses(1, []string{"leader", "follower"})
	return func(isLinearizable bool) (response *pb.ReadChangesResponse, err error) {
		source.groups[1].current = "leader"
		request := &pb.ReadChangesRequest{Group: 1, Pieces: []*pb.FeedPiece{{Position: 1}}, IsLinearizable: isLinearizable}
		source.ReadChanges(request, func(answer *pb.ReadChangesResponse, failure error) {
			response = answer
			err = failure
		})
		world.RunFor(time.Second)
		return response, err
	}
}

func TestCursorOutlastsAShortOutageOfTheReplicaWithItsEvents(t *testing.T) {
	var failure error
	readChanges := startReplicaPair(t, func(*pb.ReadChangesRequest) error { return failure })
	requireGracePeriod := func() {
		failure = rpc.Errorf(rpc.CodeUnavailable, "the replica is starting")
		for range expiryGracePeriod/time.Second - 1 {
			_, err := readChanges(false)
			require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
		}
	}
	requireGracePeriod()
	failure = nil
	response, err := readChanges(false)
	require.NoError(t, err)
	require.NotEmpty(t, response.GetBlocks())

	requireGracePeriod()
	for range 3 {
		response, _ = readChanges(false)
	}
	require.NotEmpty(t, response.GetExpiryReason())
}

func TestFollowerSuppliesWhatTheLeaderOfALinearizableReadHasDropped(t *testing.T) {
	readChanges := startReplicaPair(t, func(request *pb.ReadChangesRequest) error {
		if api.NeedsLeader(request) {
			return rpc.NewNotLeaderError("leader")
		}
		return nil
	})
	response, err := readChanges(true)
	require.NoError(t, err)
	require.NotEmpty(t, response.GetBlocks())
	require.True(t, response.GetIsTruncated(), "a barrier must not take the answer for the leader's")
}
