package datapath

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// connectAs returns a client of user, whose name and password it sets.
func (l *leader) connectAs(user *pb.User) *client {
	user.Name = "user"
	user.Password = usertable.HashPassword(nil, nil)
	directory := users.NewDirectory()
	directory.ApplyDirective(&pb.UserDirective{Table: &pb.UserTable{Version: 1, Users: []*pb.User{user}}})
	l.process.Authenticator = directory
	c := l.connect("client", transport.RoleAdmin)
	c.conn.Close()
	l.world.RunFor(settleTime)
	c.isClosed = false
	c.process.User.User = user.Name
	c.conn = c.process.Dial(serverAddress, c)
	l.world.RunFor(settleTime)
	return c
}

// Runs are admitted without being decoded again, so the forbidden key is tried at every position.
func TestPrefixesHoldWithinRuns(t *testing.T) {
	l := newOwner(t)
	c := l.connectAs(&pb.User{Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("a")}})
	const operationCount = 20
	for index := range operationCount {
		for _, forbidden := range []wire.Operation{newGet("b"), newPut("b", "1")} {
			permitted := forbidden
			permitted.Key = []byte("a")
			operations := slices.Repeat([]wire.Operation{permitted}, operationCount)
			operations[index] = forbidden
			firstSequence := c.send(1, operations...)
			l.serve()
			expected := slices.Repeat([]wire.Status{wire.StatusOK}, operationCount)
			expected[index] = wire.StatusPermissionDenied
			require.Equal(t, expected, c.getStatuses(firstSequence))
		}
	}
}

func TestUserWithARateShowsNoMoreLoadThanThat(t *testing.T) {
	const rate = 1000
	counted := newGet("a")
	counted.Flags = wire.FlagCounted
	backlog := wire.HeldBack{Opcode: wire.OpPut, Key: []byte("a"), Count: math.MaxUint32}
	for _, get := range []wire.Operation{newGet("a"), counted} {
		l := newOwner(t)
		c := l.connectAs(&pb.User{Role: pb.User_READ, Rate: rate})
		cost := c.measureOfferedCost(slices.Repeat([]wire.Operation{get}, 10*rate), backlog)
		require.InEpsilon(t, rate*getCost, cost, 0.1)
		require.Zero(t, l.server.GetStats().Refused[wire.StatusOverloaded], "a handoff would take that for shed load")
	}
}
