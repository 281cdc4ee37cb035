package dispatch

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const hotKey = "hot"

func newGet(key string) wire.Operation { return wire.Operation{Opcode: wire.OpGet, Key: []byte(key)} }

func (c *testClient) submitHotGets(count int, timeout time.Duration) (outcomes []*outcome) {
	for range count {
		outcomes = append(outcomes, c.submitAs(c.defaultCaller, newGet(hotKey), timeout))
	}
	return outcomes
}

// countReads returns the count of the reads that the groups receive from now on.
func (f *fakeCluster) countReads() *int {
	count := new(int)
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		if !operation.Opcode.IsWrite() {
			*count++
		}
		return 0
	}
	return count
}

func (c *testClient) requireNoMergeState() {
	t := c.cluster.t
	c.cluster.world.RunFor(2 * tickInterval)
	require.Zero(t, c.GetPendingBytes())
	require.Zero(t, c.merger.waiterBytes)
	require.Zero(t, c.merger.held.count)
	for index := range c.merger.buckets {
		require.Nil(t, c.merger.buckets[index].first)
	}
}

func requireValues(t *testing.T, expected string, outcomes []*outcome) {
	t.Helper()
	for _, o := range outcomes {
		require.NoError(t, o.err)
		require.Equal(t, expected, o.value)
	}
}

func TestOnlyEqualReadsShareARequest(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	readCount := f.countReads()
	step := newGet("a")
	operations := []wire.Operation{
		newGet("a"),
		newGet("b"),
		{Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: []byte("a")},
		{Opcode: wire.OpGet, Key: []byte("a"), Options: wire.Options{Limit: 5}},
		{Opcode: wire.OpScan, Key: []byte("a"), Options: wire.Options{Limit: 5}},
		{Opcode: wire.OpScan, Key: []byte("a"), Options: wire.Options{Limit: 6}},
		{Opcode: wire.OpScan, Key: []byte("a"), Value: []byte("b"), Options: wire.Options{Limit: 6}},
		{Opcode: wire.OpMultiGet, Key: []byte("a"), Value: (&wire.Transaction{Steps: step.Append(nil)}).Append(nil)},
	}
	for range 50 {
		for _, operation := range operations {
			c.submitAs(c.defaultCaller, operation, time.Second)
		}
		c.submitIncrement("counter")
	}
	c.waitForOutcomes()
	require.Equal(t, 2*len(operations), *readCount, "the first of each is not yet a repetition")
	require.EqualValues(t, 50, f.counters["counter"])
	c.requireNoMergeState()
}

func TestReadJoinsNoRequestThatWasSent(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		f := newFakeCluster(t, 1)
		c := f.newConnectedClient()
		f.responseDelay = 300 * time.Millisecond
		earlier := c.submitHotGets(20, time.Second)
		f.world.RunFor(10 * time.Millisecond)
		f.counters[hotKey] = 1
		if isResent { // The request waits to be sent again, and the result of its first attempt would still end it.
			c.executor.Submit(func() { c.runTask(func() { c.setLeader(c.groups[1], nil) }) })
		}
		later := c.submitHotGets(20, time.Second)
		c.waitForOutcomes()
		requireValues(t, "0", earlier)
		requireValues(t, "1", later)
		c.requireNoMergeState()
	}
}

func TestHotReadsCostOneRequestInARoundTrip(t *testing.T) {
	for _, responseDelay := range []time.Duration{0, 100 * time.Millisecond} {
		const duration = 200 * time.Millisecond
		f := newFakeCluster(t, 1)
		c := f.newConnectedClient()
		f.responseDelay = responseDelay
		readCount := f.countReads()
		for end := f.world.Now() + duration; f.world.Now() < end; f.world.RunFor(100 * time.Microsecond) {
			c.submitHotGets(10, time.Second)
		}
		c.waitForOutcomes()
		require.Less(t, *readCount, int(duration/min(2*f.world.MinLatency+responseDelay, holdInterval))+minHoldWeight)
		for _, o := range c.outcomes {
			require.NoError(t, o.err)
			require.LessOrEqual(t, o.latency, responseDelay+2*f.world.MaxLatency+holdInterval+maxLinger)
		}
		c.requireNoMergeState()
	}
}

func TestHoldLeavesTimeForAShortTimeout(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.valuePadding = 4 << 10
	clients := f.newSharingClients(2)
	f.responseDelay = 60 * time.Millisecond
	var outcomes []*outcome
	for index := range 1000 {
		for _, c := range clients {
			outcomes = append(outcomes, c.submitHotGets(1, time.Second)...)
		}
		if index%37 == 0 {
			outcomes = append(outcomes, clients[index%2].submitHotGets(1, 90*time.Millisecond)...)
		}
		f.world.RunFor(time.Millisecond)
	}
	for _, c := range clients {
		c.waitForOutcomes()
	}
	requireCounters(t, "0", outcomes)
}

func TestFewReadersOfAKeyAreNotHeld(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.responseDelay = 3 * time.Millisecond
	for range 100 {
		c.submitHotGets(1, time.Second)
		f.world.RunFor(time.Millisecond)
		require.Zero(t, c.merger.held.count)
	}
}

func TestEachWaiterHasItsOwnDeadline(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.responseDelay = 100 * time.Millisecond
	short := c.submitHotGets(5, 30*time.Millisecond)
	long := c.submitHotGets(5, time.Second)
	short = append(short, c.submitHotGets(5, 30*time.Millisecond)...)
	c.waitForOutcomes()
	requireValues(t, "0", long)

	f.dropResponses = true
	short = append(short, c.submitHotGets(50, 30*time.Millisecond)...)
	c.waitForOutcomes()
	for _, o := range short {
		require.ErrorIs(t, o.err, ErrTimeout)
		require.ErrorIs(t, o.err, ErrNotApplied)
		require.InDelta(t, 35*time.Millisecond, o.latency, float64(5*time.Millisecond))
	}
	c.requireNoMergeState()
}

func TestWaitersLearnWhyTheirRequestFails(t *testing.T) {
	for status, expected := range map[wire.Status]error{
		wire.StatusOverloaded: ErrOverloaded, wire.StatusPermissionDenied: ErrPermissionDenied,
	} {
		f := newFakeCluster(t, 1)
		c := f.newConnectedClient()
		f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status { return status }
		outcomes := c.submitHotGets(20, time.Second)
		c.waitForOutcomes()
		for _, o := range outcomes {
			require.ErrorIs(t, o.err, expected)
		}
		c.requireNoMergeState()
	}
}

func TestCloseFailsWaitersOnce(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.dropResponses = true
	outcomes := c.submitHotGets(20, time.Second)
	f.world.RunFor(time.Millisecond)
	outcomes = append(outcomes, c.submitHotGets(20, time.Second)...)
	f.world.RunFor(time.Millisecond)
	require.Equal(t, 1, c.merger.held.count)
	c.Close(nil)
	c.waitForOutcomes()
	for _, o := range outcomes {
		require.ErrorIs(t, o.err, ErrClosed)
	}
}

func TestHotReadsPassTheBacklogOfShedWrites(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		if operation.Opcode.IsWrite() {
			return wire.StatusOverloaded
		}
		return 0
	}
	var reads []*outcome
	for index := range 500 {
		c.submitChain(strconv.Itoa(index), 1)
		c.submitChain(strconv.Itoa(index), 1)
		reads = append(reads, c.submitHotGets(2, time.Second)...)
		f.world.RunFor(time.Millisecond)
	}
	c.waitForOutcomes()
	for _, o := range reads {
		require.NoError(t, o.err)
		require.Less(t, o.latency, 10*time.Millisecond)
	}
}

func TestDepartedCallerFailsNoOtherWaiter(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status { return wire.StatusOverloaded }
	departed := c.NewCaller(nil)
	for range 2 {
		c.submitAs(departed, newGet(hotKey), time.Second)
	}
	c.submitIncrement("counter")
	f.world.RunFor(10 * time.Millisecond)
	others := c.submitHotGets(2, time.Second)
	departed.MarkDeparted()
	f.world.RunFor(300 * time.Millisecond)
	f.refuse = nil
	c.waitForOutcomes()
	requireValues(t, "0", others)
}

// taskReceiver records the most bytes of values that one task has passed to it.
type taskReceiver struct {
	t                                      *testing.T
	taskBytes, maxTaskBytes, expectedValue int
	sequences                              []uint64
}

func (r *taskReceiver) HandleOutcome(_ wire.SessionID, sequence uint64, result *wire.Result, err error) {
	require.NoError(r.t, err)
	require.Equal(r.t, sequence, result.Sequence)
	require.Equal(r.t, strconv.Itoa(r.expectedValue), string(result.Value[:1]))
	r.taskBytes += len(result.Value)
	r.sequences = append(r.sequences, sequence)
	*result = wire.Result{}
}

func (r *taskReceiver) Flush() {
	r.maxTaskBytes = max(r.maxTaskBytes, r.taskBytes)
	r.taskBytes = 0
}

func TestLargeValueReachesItsWaitersInSeveralTasks(t *testing.T) {
	const readCount = 200
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.valuePadding = 512 << 10
	f.counters[hotKey] = 7
	request := newIncrementRequest(1)
	var expectedSequences []uint64
	for index := range uint64(readCount) {
		operation := newGet(hotKey)
		operation.Sequence = index + 1
		request.Operations = operation.Append(request.Operations)
		expectedSequences = append(expectedSequences, operation.Sequence)
	}
	receiver := &taskReceiver{t: t, expectedValue: 7}
	_, err := c.NewCaller(receiver).Forward(request, getLogin(false), nil)
	require.NoError(t, err)
	f.world.RunFor(100 * time.Millisecond)
	require.ElementsMatch(t, expectedSequences, receiver.sequences)
	require.Less(t, receiver.maxTaskBytes, 2*maxFanOutBytes)
	c.requireNoMergeState()
}

func TestWaitersOfAStalledGroupLeaveMemoryToOtherRoutes(t *testing.T) {
	const maxPendingBytes = 1 << 20
	f := newFakeCluster(t, 1, newRoute(hotKey, hotKey+"\x00", 2, 2))
	c := f.newClient(maxPendingBytes)
	c.runIncrement(hotKey)
	f.refuse = func(group keyspace.GroupID, _ *wire.Operation) wire.Status {
		if group == 2 {
			return wire.StatusOverloaded
		}
		return 0
	}
	for range 100 {
		c.submitHotGets(100, time.Second)
		other := c.submitIncrement("other")
		f.world.RunFor(5 * time.Millisecond)
		require.NoError(t, other.err)
		require.LessOrEqual(t, c.GetPendingBytes(), maxPendingBytes+maxRecycledCallSize)
	}
	c.waitForOutcomes()
	c.requireNoMergeState()
}
