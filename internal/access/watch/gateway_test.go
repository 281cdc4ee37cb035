package watch

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// largeAnswerSource answers with the events of one transaction, which may have 8 MiB.
type largeAnswerSource struct{ heldSource }

func (s largeAnswerSource) ReadChanges(_ *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Blocks: make([]byte, 6<<20)}, nil) })
}

// The simulated network has no limit on frames, so this uses TCP.
func TestGatewayPassesOnTheEventsOfALargeTransaction(t *testing.T) {
	host := platform.New()
	executor := host.NewExecutor("watch")
	defer executor.Close()
	mux := &transport.Mux{}
	ServeReaders(rpc.NewServer(mux), executor, largeAnswerSource{heldSource{executor: executor}},
		func() bool { return true })
	network := transport.NewTCP(transport.RoleWrite, nil)
	require.NoError(t, network.PinCluster(1))
	listener, err := network.Listen("127.0.0.1:0", mux)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	source := NewGatewaySource(GatewayConfig{
		Platform: host, Executor: executor, Network: transport.NewTCP(transport.RoleWrite, nil).NewGatewayNetwork(),
		GetAddress: func() string { return listener.(interface{ Addr() net.Addr }).Addr().String() },
	})
	request := &pb.ReadChangesRequest{Group: 1, FeedId: 1, Pieces: []*pb.FeedPiece{{Span: &pb.Span{}, Position: 1}}}
	outcomes := make(chan error, 1)
	readChanges := func() error {
		executor.Submit(func() {
			source.ReadChanges(request, func(_ *pb.ReadChangesResponse, err error) { outcomes <- err })
		})
		return <-outcomes
	}
	err = readChanges()
	// A stall of the host can end a call with a timeout.
	for deadline := time.Now().Add(time.Minute); err != nil && !strings.Contains(err.Error(), "the limit is") &&
		time.Now().Before(deadline); {
		err = readChanges()
	}
	executor.Submit(source.Close)
	require.NoError(t, err)
}
