package feedserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const lastStamp = 2

// idleStore has one block, at lastStamp.
type idleStore struct{ Store }

func (idleStore) Stamp() wire.Stamp { return lastStamp }
func (idleStore) LogTime() int64    { return 0 }

func (idleStore) ReadChanges(_ uint64, pieces []*pb.FeedPiece, _ bool) (*pb.ReadChangesResponse, error) {
	response := &pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{{Span: pieces[0].Span, Position: lastStamp, Group: 1}}}
	if pieces[0].Position < lastStamp {
		response.Blocks = []byte("events")
	}
	return response, nil
}

type followerLog struct{ Log }

func (followerLog) Now() int64                  { return 0 }
func (followerLog) Status() *replication.Status { return &replication.Status{} }

func TestReplicaAtItsLimitRefusesOnlyRequestsThatWouldWait(t *testing.T) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("replica", transport.RoleNode)
	server := Start(Config{
		Platform: process, Network: process, Server: rpc.NewServer(&transport.Mux{}), Group: 1,
		Store: idleStore{}, Log: followerLog{}, Clock: clusterclock.New(process, clusterclock.Standalone),
		CheckReplica: func() error { return nil },
	})
	var outcomes []error
	readAfter := func(position uint64) {
		pieces := []*pb.FeedPiece{{Span: &pb.Span{}, Position: position}}
		request := &pb.ReadChangesRequest{Group: 1, Pieces: pieces, AcceptsExtensions: true}
		server.readChanges(users.GetRoleLogin(transport.RoleAdmin), request, func(_ *pb.ReadChangesResponse, err error) {
			outcomes = append(outcomes, err)
		})
	}
	for range api.MaxPendingChangesCount + 1 {
		readAfter(lastStamp)
	}
	world.RunFor(time.Millisecond)
	readAfter(lastStamp - 1)
	require.Equal(t, []error{errTooManyReaders, nil}, outcomes)
}
