package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// targetSource is one group without messages, which is the target of a move until hasAcquired is set.
type targetSource struct {
	heldSource
	hasAcquired bool
}

func (s *targetSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	piece := &pb.FeedPiece{Span: request.Pieces[0].Span, Position: 1, Group: 1, AwaitsAcquire: !s.hasAcquired}
	s.executor.Submit(func() { done(&pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}}, nil) })
}

// Until the Acquire, the source of the move may have messages that the reader lacks.
func TestBarrierWaitsForAGroupThatHasYetToAcquireItsChannel(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("gateway", transport.RoleRead)
	source := &targetSource{heldSource: heldSource{executor: process.NewExecutor("watch")}}
	config := &Config{Platform: process, Executor: source.executor, Source: source}
	reader := StartMessageReader(config, func(*wire.Event) {}, func(err error) { require.NoError(t, err) })
	hasPassed := false
	reader.StartBarrier([]keyspace.Span{keyspace.KeySpan([]byte("news"))}, func() { hasPassed = true })
	world.RunFor(time.Second)
	require.False(t, hasPassed)
	source.hasAcquired = true
	world.RunFor(time.Second)
	require.True(t, hasPassed)
}
