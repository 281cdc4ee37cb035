package fanin

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// stalledConn queues all that it is sent.
type stalledConn struct {
	transport.Conn
	queued []byte
}

func (c *stalledConn) Send(_ transport.Kind, payload []byte) bool {
	c.queued = append(c.queued, payload...)
	return true
}

func (c *stalledConn) QueuedBytes() int { return len(c.queued) }

// A group stores only 4 MiB of results for resends, so a write's large result that is dropped may be its only copy.
func TestAggregatorKeepsTheResultsOfWritesDuringAShortStall(t *testing.T) {
	hub := newCluster(t, 1, time.Millisecond).gateways[0].Hub
	conn := &stalledConn{}
	link := hub.newGatewayLink("origin")
	link.conn = conn
	var violation error
	for sequence := range uint64(16) {
		value := bytes.Repeat([]byte{byte('a' + sequence)}, wire.MaxValueSize)
		result := wire.Result{Sequence: sequence + 1, Status: wire.StatusOK, Found: true, Value: value}
		responses := (&wire.Response{Results: result.Append(nil)}).Append(nil)
		previousSize := conn.QueuedBytes()
		link.addResponses(1, responses, 0)
		if conn.QueuedBytes()-previousSize < len(responses) {
			violation = errors.New("the aggregator has dropped a result")
		}
	}
	knownbug.ExpectFailure(t, "aggregator-drops-write-results", "dropped a result", violation)
}
