package dispatch

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

type countedDialer struct {
	directDialer
	senderCount int
}

func (d countedDialer) IsLingering() bool { return d.senderCount > 1 }
func (d countedDialer) CountSenders() int { return d.senderCount }

// newSharingClients returns the connected engines of one process.
func (f *fakeCluster) newSharingClients(count int) (clients []*testClient) {
	process := f.world.NewProcess("gateway", transport.RoleWrite)
	config := Config{Platform: process, Network: process, Endpoints: []string{"catalog"}, Stamps: &wire.StampTracker{}}
	config.Replicas = countedDialer{directDialer{process}, max(f.senderCount, 1)}
	var engines []*Engine
	for index := range count {
		engines = append(engines, New(config))
		clients = append(clients, &testClient{Engine: engines[index], cluster: f, process: process})
	}
	ShareHotReads(engines)
	for _, c := range clients {
		require.NoError(f.t, c.runIncrement("warm").err)
	}
	return clients
}

// newDelegatingClient returns an engine that delegates its next gets of hotKey, and their owner.
func (f *fakeCluster) newDelegatingClient() (delegator, owner *testClient) {
	f.valuePadding = max(f.valuePadding, minDelegatedSize)
	clients := f.newSharingClients(2)
	for range 2 {
		for _, c := range clients {
			c.submitHotGets(2, time.Second)
			c.waitForOutcomes()
		}
	}
	if clients[0].Counters().DelegatedReads == 0 {
		return clients[1], clients[0]
	}
	return clients[0], clients[1]
}

func requireCounters(t *testing.T, expected string, outcomes []*outcome) {
	t.Helper()
	for _, o := range outcomes {
		require.NoError(t, o.err)
		require.Equal(t, expected+"\x00", o.value[:len(expected)+1])
	}
}

func TestRequestsOfALargeHotValueDependOnNeitherEnginesNorDemand(t *testing.T) {
	const duration = 100 * time.Millisecond
	for _, engineCount := range []int{1, 8} {
		for _, getCount := range []int{1, 5} {
			f := newFakeCluster(t, 1)
			f.valuePadding = 4 << 10
			f.responseDelay = 10 * time.Millisecond
			clients := f.newSharingClients(engineCount)
			var readCount *int
			for range 2 { // The first period makes the key hot.
				readCount = f.countReads()
				for end := f.world.Now() + duration; f.world.Now() < end; f.world.RunFor(time.Millisecond) {
					for _, c := range clients {
						c.submitHotGets(getCount, time.Second)
					}
				}
			}
			require.LessOrEqual(t, *readCount, int(duration/holdInterval)+1)
			for _, c := range clients {
				c.waitForOutcomes()
				requireCounters(t, "0", c.outcomes[1:])
				for _, o := range c.outcomes {
					require.LessOrEqual(t, o.latency, f.responseDelay+2*f.world.MaxLatency+holdInterval+maxLinger)
				}
				c.requireNoMergeState()
			}
		}
	}
}

func TestRequestsOfAHotValueDependOnNeitherEnginesNorDemand(t *testing.T) {
	const roundTrip, roundTripCount = 40 * time.Millisecond, 10
	for valueSize, requestsPerRoundTrip := range map[int]int{0: int(roundTrip / holdInterval), roundTripHoldSize: 1} {
		for _, engineCount := range []int{1, 8} {
			for _, getCount := range []int{1, 3} {
				f := newFakeCluster(t, 1)
				f.valuePadding = valueSize + 1
				f.responseDelay = roundTrip
				f.senderCount = 2 // The dialer lingers, as a gateway's does on such a network.
				clients := f.newSharingClients(engineCount)
				var readCount *int
				var delegatedCount uint64
				for range 2 { // The first period makes the key hot.
					readCount = f.countReads()
					delegatedCount = countDelegatedReads(clients)
					for end := f.world.Now() + roundTripCount*roundTrip; f.world.Now() < end; f.world.RunFor(time.Millisecond) {
						for _, c := range clients {
							c.submitHotGets(getCount, time.Second)
						}
					}
				}
				maxRequestCount := requestsPerRoundTrip*roundTripCount + 1
				require.LessOrEqual(t, *readCount, maxRequestCount)
				require.LessOrEqual(t, int(countDelegatedReads(clients)-delegatedCount), (engineCount-1)*maxRequestCount)
				for _, c := range clients {
					c.waitForOutcomes()
					requireCounters(t, "0", c.outcomes[1:])
					maxHoldTime := roundTrip/time.Duration(requestsPerRoundTrip) + holdInterval
					for _, o := range c.outcomes {
						require.LessOrEqual(t, o.latency, roundTrip+2*f.world.MaxLatency+maxHoldTime+maxLinger)
					}
					c.requireNoMergeState()
				}
			}
		}
	}
}

func countDelegatedReads(clients []*testClient) (count uint64) {
	for _, c := range clients {
		count += c.Counters().DelegatedReads
	}
	return count
}

func TestDelegatedReadsSeeEveryEarlierWrite(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.responseDelay = 20 * time.Millisecond
	clients := f.newSharingClients(3)
	outcomes := make([][]*outcome, 2000)
	for version := range outcomes {
		f.counters[hotKey] = int64(version)
		outcomes[version] = clients[version%len(clients)].submitHotGets(2, time.Second)
		f.world.RunFor(100 * time.Microsecond)
	}
	for _, c := range clients {
		c.waitForOutcomes()
	}
	require.Positive(t, countDelegatedReads(clients))
	for minVersion := range outcomes {
		for _, o := range outcomes[minVersion] {
			version, err := strconv.Atoi(o.value)
			require.NoError(t, err)
			require.GreaterOrEqual(t, version, minVersion)
		}
	}
}

func TestWaiterOutlastsTheDeadlineOfItsDelegation(t *testing.T) {
	f := newFakeCluster(t, 1)
	c, _ := f.newDelegatingClient()
	f.responseDelay = 100 * time.Millisecond
	c.submitHotGets(20, time.Second)
	f.world.RunFor(time.Millisecond)
	expired := c.submitHotGets(1, 30*time.Millisecond)
	f.world.RunFor(time.Millisecond)
	later := c.submitHotGets(1, time.Second)
	f.world.RunFor(time.Millisecond)
	require.Equal(t, 2, c.delegation.pending.count)
	c.waitForOutcomes()
	require.ErrorIs(t, expired[0].err, ErrTimeout)
	requireCounters(t, "0", later)
	c.requireNoMergeState()
}

func TestSmallRareAndDistinctReadsAreNotDelegated(t *testing.T) {
	for name, test := range map[string]struct {
		valuePadding, keyCount int
		interval               time.Duration
	}{
		"small":    {minDelegatedSize / 2, 1, 0},
		"rare":     {minDelegatedSize, 1, 2 * hotResultAge},
		"distinct": {minDelegatedSize, 100, 0},
	} {
		f := newFakeCluster(t, 1)
		f.valuePadding = test.valuePadding
		for _, c := range f.newSharingClients(2) {
			for index := range 100 {
				c.submitAs(c.defaultCaller, newGet(strconv.Itoa(index%test.keyCount)), time.Second)
				c.waitForOutcomes()
				f.world.RunFor(test.interval)
			}
			require.Zero(t, c.Counters().DelegatedReads, name)
		}
	}
}

func TestReadJoinsNoDelegatedRequestThatWasSent(t *testing.T) {
	f := newFakeCluster(t, 1)
	c, _ := f.newDelegatingClient()
	delegatedCount := c.Counters().DelegatedReads
	f.responseDelay = 300 * time.Millisecond
	earlier := c.submitHotGets(20, time.Second)
	f.world.RunFor(5 * time.Millisecond)
	f.counters[hotKey] = 1
	later := c.submitHotGets(20, time.Second)
	c.waitForOutcomes()
	requireCounters(t, "0", earlier)
	requireCounters(t, "1", later)
	require.Equal(t, delegatedCount+2, c.Counters().DelegatedReads)
	c.requireNoMergeState()
}

func TestOutcomeOfAnExpiredDelegationAnswersNoLaterRequest(t *testing.T) {
	f := newFakeCluster(t, 1)
	c, owner := f.newDelegatingClient()
	f.responseDelay = 100 * time.Millisecond
	owner.submitHotGets(1, time.Second) // It shares the request, which thus outlasts the delegation.
	expired := c.submitHotGets(1, tickInterval/2)
	f.world.RunFor(3 * time.Millisecond)
	f.counters[hotKey] = 1
	c.waitForOutcomes()
	require.ErrorIs(t, expired[0].err, ErrTimeout)
	later := c.submitHotGets(1, time.Second)
	c.waitForOutcomes()
	requireCounters(t, "1", later)

	request := &mergedRequest{call: &call{}, delegated: &delegatedRequest{}}
	c.handleDelegatedOutcome(&delegatedOutcome{request: request, delegated: &delegatedRequest{}})
	require.NotNil(t, request.call)
	c.requireNoMergeState()
}

func TestDelegatedReadsLearnWhyTheirRequestFails(t *testing.T) {
	f := newFakeCluster(t, 1)
	c, _ := f.newDelegatingClient()
	f.refuse = func(_ keyspace.GroupID, _ *wire.Operation) wire.Status { return wire.StatusPermissionDenied }
	outcomes := c.submitHotGets(20, time.Second)
	c.waitForOutcomes()
	for _, o := range outcomes {
		require.ErrorIs(t, o.err, ErrPermissionDenied)
	}
	c.requireNoMergeState()
}

func TestEngineSendsTheReadsOfAClosedOwner(t *testing.T) {
	f := newFakeCluster(t, 1)
	c, owner := f.newDelegatingClient()
	f.responseDelay = 5 * time.Millisecond
	outcomes := c.submitHotGets(5, time.Second)
	f.world.RunFor(time.Millisecond)
	require.Equal(t, 1, c.delegation.pending.count)
	owner.Close(nil)
	outcomes = append(outcomes, c.submitHotGets(5, time.Second)...)
	c.waitForOutcomes()
	requireCounters(t, "0", outcomes)
	c.requireNoMergeState()
}

func TestDelegatedLargeValueReachesItsWaitersInSeveralTasks(t *testing.T) {
	const requestCount = 50
	f := newFakeCluster(t, 1)
	f.valuePadding = 512 << 10
	c, _ := f.newDelegatingClient()
	f.responseDelay = 10 * time.Millisecond
	receiver := &taskReceiver{t: t}
	caller := c.NewCaller(receiver)
	for index := range uint64(requestCount) {
		request := newIncrementRequest(1)
		request.Timeout -= time.Duration(index) * time.Millisecond // An earlier deadline joins no open delegation.
		operation := newGet(hotKey)
		operation.Sequence = index + 1
		request.Operations = operation.Append(nil)
		_, err := caller.Forward(request, getLogin(false), nil)
		require.NoError(t, err)
		f.world.RunFor(50 * time.Microsecond)
	}
	require.Greater(t, c.delegation.pending.count, requestCount/2)
	f.world.RunFor(100 * time.Millisecond)
	require.Len(t, receiver.sequences, requestCount)
	require.Less(t, receiver.maxTaskBytes, 2*maxFanOutBytes)
	c.requireNoMergeState()
}
