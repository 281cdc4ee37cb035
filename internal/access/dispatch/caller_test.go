package dispatch

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// recordingReceiver keeps the outcomes that have been flushed.
type recordingReceiver struct{ unflushed, outcomes []outcome }

func (r *recordingReceiver) HandleOutcome(_ wire.SessionID, sequence uint64, result *wire.Result, err error) {
	recorded := outcome{key: strconv.FormatUint(sequence, 10), err: err}
	if err == nil {
		recorded.value = string(result.Value)
	}
	r.unflushed = append(r.unflushed, recorded)
}

func (r *recordingReceiver) Flush() {
	r.outcomes = append(r.outcomes, r.unflushed...)
	r.unflushed = nil
}

// newIncrementRequest returns a client's request that increments each of keys, with sequences from 1.
func newIncrementRequest(sessionRandom uint64, keys ...string) *wire.Request {
	session := wire.SessionID{StartTime: simworld.Epoch.UnixMilli(), Random: sessionRandom}
	request := &wire.Request{Session: session, Watermark: 1, Timeout: time.Second}
	for index, key := range keys {
		operation := wire.Operation{Sequence: uint64(index + 1), Opcode: wire.OpIncrement, Key: []byte(key)}
		operation.Delta = 1
		request.Operations = operation.Append(request.Operations)
	}
	return request
}

func (c *testClient) forwardRequest(request *wire.Request, canWrite bool) *recordingReceiver {
	receiver := &recordingReceiver{}
	_, err := c.NewCaller(receiver).Forward(request, getLogin(canWrite), nil)
	require.NoError(c.cluster.t, err)
	return receiver
}

func TestForwardedWriteAppliesOnceThroughAnyEngines(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("b", "c", 2, 2))
	first := f.newConnectedClient()
	second := f.newConnectedClient()
	request := newIncrementRequest(7, "a", "b")
	f.dropResponses = true
	first.forwardRequest(request, true)
	f.world.RunFor(50 * time.Millisecond)
	first.process.Kill()
	f.dropResponses = false
	f.routes = f.routes.Replace(newRoute("b", "c", 3, 3))

	receivers := []*recordingReceiver{second.forwardRequest(request, true), second.forwardRequest(request, true)}
	f.world.RunFor(time.Second)
	for _, receiver := range receivers {
		require.ElementsMatch(t, []outcome{{key: "1", value: "1"}, {key: "2", value: "1"}}, receiver.outcomes)
	}
	require.EqualValues(t, 1, f.counters["a"])
	require.EqualValues(t, 1, f.counters["b"])
	require.Zero(t, second.forwarded.count)
	require.Zero(t, second.GetPendingBytes())
}

func TestSessionsOfManyClientsShareAFrame(t *testing.T) {
	const clientCount = 200
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	frameCount := c.Counters().Frames
	var receivers []*recordingReceiver
	for index := range clientCount {
		receivers = append(receivers, c.forwardRequest(newIncrementRequest(uint64(index), strconv.Itoa(index)), true))
	}
	f.world.RunFor(100 * time.Millisecond)
	require.EqualValues(t, 1, c.Counters().Frames-frameCount)
	for _, receiver := range receivers {
		require.Equal(t, []outcome{{key: "1", value: "1"}}, receiver.outcomes)
	}
}

func TestForwardedFailures(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	denied := c.forwardRequest(newIncrementRequest(1, "a"), false)
	f.sessionFloor = simworld.Epoch.UnixMilli()
	expired := c.forwardRequest(newIncrementRequest(2, "a"), true)
	f.world.RunFor(100 * time.Millisecond)
	require.Equal(t, &Error{Cause: errOutsideGrant}, denied.outcomes[0].err)
	require.Equal(t, &Error{Cause: ErrSessionExpired}, expired.outcomes[0].err)
	require.Zero(t, f.counters["a"])
}

func FuzzForwardAnswersEachOperationOrRefusesAll(f *testing.F) {
	f.Add(newIncrementRequest(1, "a", "b").Operations)
	f.Add(append(newIncrementRequest(1, "a").Operations, 0xff))
	f.Fuzz(func(t *testing.T, operations []byte) {
		cluster := newFakeCluster(t, 1)
		request := newIncrementRequest(1)
		receiver := &recordingReceiver{}
		request.Operations = operations
		operationCount, _ := cluster.newClient(0).NewCaller(receiver).Forward(request, getLogin(true), nil)
		cluster.world.RunFor(2 * time.Second)
		require.Len(t, receiver.outcomes, operationCount)
	})
}

// submitFrom submits one increment of key through caller, and records a refusal as its outcome.
func (c *testClient) submitFrom(caller *Caller, key string) *outcome {
	submitted := &outcome{key: key, startTime: c.cluster.world.Now()}
	token := uint64(len(c.outcomes))
	c.outcomes = append(c.outcomes, submitted)
	c.pendingCount++
	operations := []wire.Operation{{Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: 1}}}
	if err := caller.SubmitChain(operations, c.process.Monotonic()+time.Second, c.recordOutcome, token); err != nil {
		c.recordOutcome(token, nil, err)
	}
	return submitted
}

func countFailures(outcomes []*outcome) (count int) {
	for _, o := range outcomes {
		if o.err != nil {
			count++
		}
	}
	return count
}

func getMaxLatency(outcomes []*outcome) (latency time.Duration) {
	for _, o := range outcomes {
		latency = max(latency, o.latency)
	}
	return latency
}

func TestBacklogOfOneCallerDoesNotStarveAnother(t *testing.T) {
	const batchPendingCount = 5000 // Half a second of the route's capacity.
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	refillTokens := f.limitHotKey()
	batch := c.NewCaller(nil)
	checkout := c.NewCaller(nil)
	var checkouts []*outcome
	for range 1500 {
		refillTokens()
		for c.pendingCount < batchPendingCount {
			c.submitFrom(batch, "hot")
		}
		checkouts = append(checkouts, c.submitFrom(checkout, "hot"))
		f.world.RunFor(time.Millisecond)
	}
	steady := checkouts[500:1400]
	require.Zero(t, countFailures(steady))
	require.False(t, slices.ContainsFunc(steady, func(o *outcome) bool { return !o.isDone }))
	require.Less(t, getMaxLatency(steady), 50*time.Millisecond)
}

// slowEngineRate is the operations per millisecond of the engine of newSlowClient.
const slowEngineRate = 50

// newSlowClient returns a client whose tasks last in proportion to the operations that they send.
func (f *fakeCluster) newSlowClient() *testClient {
	c := f.newConnectedClient()
	session := c.sessions.sessions[0]
	chargedCount := session.next
	c.process.TaskDelay = func(string) time.Duration {
		delay := time.Duration(session.next-chargedCount) * time.Millisecond / slowEngineRate
		chargedCount = session.next
		return delay
	}
	return c
}

// offerLoad submits rate operations in each of some milliseconds, and returns their outcomes.
func (c *testClient) offerLoad(caller *Caller, rate, milliseconds int) []*outcome {
	first := len(c.outcomes)
	for range milliseconds {
		for range rate {
			c.submitFrom(caller, "a")
		}
		c.cluster.world.RunFor(time.Millisecond)
	}
	return c.outcomes[first:]
}

func TestOverloadedEngineKeepsItsGoodputAndServesALightCaller(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.newSlowClient()
	heavy := c.NewCaller(nil)
	light := c.NewCaller(nil)
	c.offerLoad(heavy, 5*slowEngineRate, 1500)
	var overloaded, lightOutcomes []*outcome
	for range 100 {
		overloaded = append(overloaded, c.offerLoad(heavy, 5*slowEngineRate, 10)...)
		lightOutcomes = append(lightOutcomes, c.submitFrom(light, "b"))
	}
	c.offerLoad(heavy, slowEngineRate/2, 500)
	recovered := c.offerLoad(heavy, slowEngineRate/2, 200)
	c.waitForOutcomes()

	require.Greater(t, len(overloaded)-countFailures(overloaded), 900*slowEngineRate)
	require.Less(t, getMaxLatency(overloaded), 400*time.Millisecond)
	require.Zero(t, countFailures(lightOutcomes))
	require.Zero(t, countFailures(recovered))
	require.Less(t, getMaxLatency(recovered), 50*time.Millisecond)
}

func TestBurstAboveTheEnginesCapacityFailsNothing(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t, 1).newSlowClient()
	for range 6 { // The first bursts teach the engine its speed.
		burst := c.offerLoad(c.NewCaller(nil), 3*slowEngineRate, 100)
		c.waitForOutcomes()
		require.Zero(t, countFailures(burst))
	}
	require.Greater(t, c.inbox.workTime, time.Millisecond/slowEngineRate/2)
}

func TestUnprocessedResponsesAreBounded(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	const readCount = 32
	for sequence := range uint64(readCount) {
		result := wire.Result{Sequence: sequence + 2, Status: wire.StatusOK, Value: make([]byte, wire.MaxValueSize)}
		f.results[attemptID{c.sessions.sessions[0].id, result.Sequence}] = result
	}
	f.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.To == c.process.Name() {
			fate.Delay = 50 * time.Millisecond
		}
		return fate
	}
	for range readCount {
		c.submitIncrement("a")
		f.world.RunFor(time.Microsecond + 2*f.world.MaxTaskDelay)
		c.groupList[0].lastSendTime = 0 // Each operation gets a frame of its own.
	}
	c.process.SetStalled("dispatch", true)
	f.world.RunFor(90 * time.Millisecond)
	require.Less(t, c.GetPendingBytes(), maxUnprocessedFrameBytes+3*wire.MaxValueSize)
	c.process.SetStalled("dispatch", false)
	c.waitForOutcomes()
	require.Zero(t, countFailures(c.outcomes))
}

func TestReadRoleCallerMarksItsLocksAndWatches(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	var marks []bool
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		marks = append(marks, operation.Flags.Has(wire.FlagReadRole))
		return wire.StatusPermissionDenied
	}
	watch := wire.NewWatch([]byte("a"))
	for _, caller := range []*Caller{c.NewReadRoleCaller(), c.NewCaller(nil)} {
		require.NoError(t, caller.Submit(&watch, c.process.Monotonic()+time.Second, func(uint64, *wire.Result, error) {}, 0))
		f.world.RunFor(time.Second)
	}
	require.Equal(t, []bool{true, false}, marks)
}
