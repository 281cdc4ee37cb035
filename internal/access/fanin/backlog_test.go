package fanin

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// stalledConn counts all that it is sent as queued.
type stalledConn struct {
	transport.Conn
	queuedBytes int
	handleFrame func(frame []byte)
}

func (c *stalledConn) Send(_ transport.Kind, frame []byte) bool {
	c.queuedBytes += len(frame)
	c.handleFrame(frame)
	return true
}

func (c *stalledConn) QueuedBytes() int { return c.queuedBytes }

func (c *stalledConn) Close() {}

// stalledOrigin is a gateway that reads nothing from its aggregator.
type stalledOrigin struct {
	link *gatewayLink
	// sequences has those of the queued results.
	sequences    []uint64
	failureCount int
}

func newStalledOrigin(t *testing.T, hub *Hub, number uint32) *stalledOrigin {
	o := &stalledOrigin{link: hub.newGatewayLink("origin")}
	o.link.conn = &stalledConn{handleFrame: func(frame []byte) {
		require.LessOrEqual(t, len(frame), transport.MaxClientFrameSize)
		reader := wire.NewReader(frame)
		for recordType := reader.Byte(); recordType != recordStatus; recordType = reader.Byte() {
			reader.Fixed64()
			o.addResponses(t, reader.Bytes())
			if recordType == recordFailure {
				o.failureCount++
			}
		}
	}}
	o.link.origin = number
	hub.gateways[number].Store(o.link)
	return o
}

func (o *stalledOrigin) addResponses(t *testing.T, responses []byte) {
	for len(responses) > 0 {
		var response wire.Response
		size, err := response.Decode(responses)
		require.NoError(t, err)
		require.Equal(t, uint32(testChannel), response.Channel)
		responses = responses[size:]
		for rest := response.Results; len(rest) > 0; rest = rest[size:] {
			var result wire.Result
			size, err = result.Decode(rest)
			require.NoError(t, err)
			require.Len(t, result.Value, wire.MaxValueSize)
			o.sequences = append(o.sequences, result.Sequence)
		}
	}
}

const testChannel = 7

// encodeLargeResults returns a response with a value of the largest size for each of sequences.
func encodeLargeResults(sequences ...uint64) []byte {
	response := wire.Response{Channel: testChannel}
	value := make([]byte, wire.MaxValueSize)
	for _, sequence := range sequences {
		result := wire.Result{Sequence: sequence, Status: wire.StatusOK, Found: true, Value: value}
		response.Results = result.Append(response.Results)
	}
	return response.Append(nil)
}

// A group stores only 4 MiB of results for resends, so a write's large result that is dropped may be its only copy.
func TestAggregatorKeepsTheResultsOfWritesDuringAShortStall(t *testing.T) {
	origin := newStalledOrigin(t, newCluster(t, 1, time.Millisecond).gateways[0].Hub, 1)
	for sequence := range uint64(100) {
		origin.link.addResponses(1, encodeLargeResults(sequence), 0)
	}
	require.Len(t, origin.sequences, 100)
	require.Zero(t, origin.failureCount)
}

func TestAggregatorDividesResponsesThatExceedAFrame(t *testing.T) {
	origin := newStalledOrigin(t, newCluster(t, 1, time.Millisecond).gateways[0].Hub, 1)
	origin.link.addResponses(1, append(encodeLargeResults(1), encodeLargeResults(2, 3, 4, 5, 6, 7, 8)...), 0)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8}, origin.sequences)
	require.Zero(t, origin.failureCount)
}

func TestStalledGatewaysShareTheBoundOfAnAggregatorsBacklog(t *testing.T) {
	hub := newCluster(t, 1, time.Millisecond).gateways[0].Hub
	first := newStalledOrigin(t, hub, 1)
	second := newStalledOrigin(t, hub, 2)
	responses := encodeLargeResults(1)
	for _, origin := range []*stalledOrigin{first, second} {
		for origin.failureCount == 0 {
			origin.link.addResponses(1, responses, 0)
			require.Less(t, origin.link.conn.QueuedBytes(), transport.MaxQueuedBytes)
		}
	}
	require.InDelta(t, maxQueuedBytes, second.link.conn.QueuedBytes(), 2*wire.MaxValueSize)
}

func TestAggregatorsBacklogIsWithinItsMemoryBudget(t *testing.T) {
	const limit = 40 << 20
	c := newCluster(t, 1, time.Millisecond)
	hub := c.gateways[0].Hub
	hub.config.Budget = newBudget(limit)
	origin := newStalledOrigin(t, hub, 1)
	responses := encodeLargeResults(1)
	for origin.failureCount == 0 {
		origin.link.addResponses(1, responses, 0)
	}
	require.Less(t, origin.link.conn.QueuedBytes(), limit)
	require.Greater(t, hub.config.Budget.Used(), limit/2)
	require.True(t, hub.config.Budget.HasCapacity(wire.MaxValueSize, budget.Essential))

	hub.removeGateway(origin.link)
	c.world.RunFor(2 * adaptInterval)
	require.Zero(t, hub.config.Budget.Used())
}

func TestAggregatorsOwnBacklogFailsNoForwardedRequest(t *testing.T) {
	hub := newCluster(t, 1, time.Millisecond).gateways[0].Hub
	origin := newStalledOrigin(t, hub, 1)
	d := hub.getDestination(1, "stalled:1")
	d.getLink().conn = &stalledConn{queuedBytes: 4 * maxQueuedBytes, handleFrame: func([]byte) {}}
	section := encodeLargeResults(1)
	forwardedSize := 0
	for ; origin.failureCount == 0; forwardedSize += len(section) {
		require.NoError(t, d.forwardRequests(origin.link, section, 0))
	}
	require.InDelta(t, maxQueuedBytes, forwardedSize, 2*wire.MaxValueSize)
}

func TestResendsDiscardNoResultThatASilentAggregatorStillDelivers(t *testing.T) {
	t.Parallel()
	c := newForwardingCluster(t, 1)
	c.storesNoResults = true
	paused := c.gateways[1]
	operations := c.offerLoad(20 * time.Millisecond)
	paused.process.Pause()
	c.offerLoad(aggregatorIdleTimeout + 2*adaptInterval)
	require.Positive(t, c.gateways[0].engines[0].Counters().Retries)
	paused.process.Resume()
	c.getMaxLatency(operations, nil)
}

func TestNoRequestIsResentWhileItsAggregatorDeliversLargeResponses(t *testing.T) {
	t.Parallel()
	c := newForwardingCluster(t, 1)
	origin := c.gateways[0]
	c.world.RunFor(20 * time.Millisecond)
	group := slices.IndexFunc(origin.destinationList, func(d *destination) bool { return d.aggregator != nil })
	d := origin.destinationList[group]
	aggregator := d.aggregator
	c.nodes[d.group-1].process.Pause()
	put := origin.submitPut(int(d.group))
	responses := encodeLargeResults(1)
	frame := append(appendRecordHeader(nil, recordResponses, 0, len(responses)), responses...)
	countRetries := func() uint64 { return origin.engines[0].Counters().Retries + origin.engines[1].Counters().Retries }
	retryCount := countRetries()
	for range 8 {
		c.world.RunFor(100 * time.Millisecond)
		require.NoError(t, aggregator.HandleFrame(nil, transport.KindForward, frame))
	}
	c.nodes[d.group-1].process.Resume()
	c.world.RunFor(100 * time.Millisecond)
	require.True(t, put.isDone && put.err == nil)
	require.Equal(t, retryCount, countRetries())
}
