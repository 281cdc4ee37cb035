package datapath

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// resultCounter counts the successful results of all sessions of a connection.
type resultCounter struct {
	t            *testing.T
	successCount int
}

func (*resultCounter) HandleClose(transport.Conn, error) {}

func (r *resultCounter) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	for _, response := range decodeResponses(r.t, payload) {
		for _, result := range decodeResults(r.t, response.Results) {
			if result.Status == wire.StatusOK {
				r.successCount++
			}
		}
	}
	return nil
}

func TestWriterWithinItsRateDisplacesNoSessionOfAnotherUser(t *testing.T) {
	const rate, sessionLimit, batchInterval = 5000, 100_000, 50 * time.Millisecond
	l := newOwner(t)
	other := l.connect("other", transport.RoleWrite)
	require.Equal(t, wire.StatusOK, other.run(newPut("b", "1")).Status)

	writer := l.connectAs(&pb.User{Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("a")}, Rate: rate})
	counter := &resultCounter{t: t}
	conn := writer.process.Dial(serverAddress, counter)
	for startTime := l.world.Now(); counter.successCount <= sessionLimit && l.world.Now()-startTime < time.Minute; {
		var frame []byte
		for range rate * batchInterval / time.Second {
			request := l.newRequest(writer.process.Random(), 1, newPut("a", "1"))
			request.Session.StartTime = l.Now()
			frame = request.Append(frame)
		}
		conn.Send(transport.KindData, frame)
		l.world.RunFor(batchInterval)
		l.serve()
	}

	clear(other.results)
	other.lastSequence--
	var violation error
	if status := other.run(newPut("b", "1")).Status; status != wire.StatusOK {
		require.Equal(t, wire.StatusSessionExpired, status)
		violation = errors.New("the result of the other user's write has expired")
	}
	knownbug.ExpectFailure(t, "writer-displaces-sessions", "has expired", violation)
}
