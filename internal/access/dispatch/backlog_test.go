package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// limitedRate is the operations per millisecond that the group of a limitedClient admits.
const limitedRate = 2

// limitedClient is a client of a group that admits limitedRate operations in each millisecond.
type limitedClient struct {
	*testClient
	tokenCount int
}

func newLimitedClient(t *testing.T) *limitedClient {
	f := newFakeCluster(t, 1)
	c := &limitedClient{testClient: f.newConnectedClient()}
	f.world.MinLatency = 2 * time.Millisecond
	f.world.MaxLatency = 3 * time.Millisecond
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if c.tokenCount == 0 {
			return wire.StatusOverloaded
		}
		c.tokenCount--
		return 0
	}
	return c
}

// runLoad calls submit in each millisecond of duration, and returns the outcomes of what was submitted.
func (c *limitedClient) runLoad(duration time.Duration, submit func()) []*outcome {
	firstIndex := len(c.outcomes)
	for range duration / time.Millisecond {
		c.tokenCount = min(c.tokenCount+limitedRate, 25*limitedRate)
		submit()
		c.cluster.world.RunFor(time.Millisecond)
	}
	return slices.Clone(c.outcomes[firstIndex:])
}

func countSuccessesWithin(outcomes []*outcome, timeout time.Duration) (count int) {
	for _, o := range outcomes {
		if o.isDone && o.err == nil && o.latency < timeout {
			count++
		}
	}
	return count
}

// Each connection sends one pipeline, and closes if it has no replies within its timeout.
func TestOverloadOfManyConnectionsKeepsGoodputAndEnds(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for _, timeout := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		for _, pipelineLength := range []int{1, 6} {
			t.Run(fmt.Sprint(timeout, "/", pipelineLength), func(t *testing.T) {
				const burstDuration = 12 * time.Second
				c := newLimitedClient(t)
				credit := 0
				offerLoad := func(duration time.Duration, rate int) []*outcome {
					return c.runLoad(duration, func() {
						for credit += rate; credit >= pipelineLength; credit -= pipelineLength {
							connection := c.NewCaller(nil)
							for range pipelineLength {
								c.submitFrom(connection, "hot")
							}
							c.cluster.world.After(timeout, connection.MarkDeparted)
						}
					})
				}
				burst := offerLoad(burstDuration, 3*limitedRate)
				offerLoad(time.Second, limitedRate/2)
				later := offerLoad(time.Second, limitedRate/2)
				c.runLoad(time.Second, func() {})
				capacity := limitedRate * int(burstDuration/time.Millisecond)
				require.Greater(t, countSuccessesWithin(burst, timeout), capacity*9/10)
				require.Equal(t, len(later), countSuccessesWithin(later, 30*time.Millisecond))
			})
		}
	}
}

// Each connection waits for 60% of its timeout, so only a stall fails it.
func TestClosedLoopOfManyConnectionsRecoversAndIsFair(t *testing.T) {
	t.Parallel()
	c := newLimitedClient(t)
	connections := make([]*Caller, 600*limitedRate)
	latest := make([]*outcome, len(connections))
	requestCounts := make([]int, len(connections))
	for index := range connections {
		connections[index] = c.NewCaller(nil)
	}
	submit := func() {
		for index, connection := range connections {
			if latest[index] == nil || latest[index].isDone {
				latest[index] = c.submitFrom(connection, "hot")
				requestCounts[index]++
			}
		}
	}
	c.runLoad(2*time.Second, func() {
		c.tokenCount = 0
		submit()
	})
	c.runLoad(10*time.Second, submit)
	clear(requestCounts)
	require.Zero(t, countFailures(c.runLoad(5*time.Second, submit)))
	require.LessOrEqual(t, slices.Max(requestCounts)-slices.Min(requestCounts), 2)
}

func TestStreamingConnectionKeepsItsShareBesideNewOnes(t *testing.T) {
	c := newLimitedClient(t)
	streaming := c.NewCaller(nil)
	var streamed []*outcome
	c.runLoad(6*time.Second, func() {
		streamed = append(streamed, c.submitFrom(streaming, "hot"))
		for range 2 * limitedRate {
			c.submitFrom(c.NewCaller(nil), "hot")
		}
	})
	// About 2,000 connections wait, and share 2,000 operations/s.
	require.GreaterOrEqual(t, countSuccessesWithin(streamed[2000:], time.Second), 3)
}

func TestFailuresOfAHeavyCallerLeaveTheOthersTheirTurns(t *testing.T) {
	c := newLimitedClient(t)
	heavy := c.NewCaller(nil)
	latest := make([]*outcome, 100)
	var light []*outcome
	c.runLoad(4*time.Second, func() {
		for range 3 * limitedRate {
			c.submitFrom(heavy, "hot")
		}
		for index, o := range latest {
			if o == nil || o.isDone {
				latest[index] = c.submitFrom(c.NewCaller(nil), "hot")
				light = append(light, latest[index])
			}
		}
	})
	require.Zero(t, countFailures(light))
	require.Less(t, getMaxLatency(light), 200*time.Millisecond)
}

func TestContinuationsGoFirstButStarveNobody(t *testing.T) {
	c := newLimitedClient(t)
	continuation := c.NewCaller(nil).GetContinuation()
	require.Same(t, continuation, continuation.GetContinuation())
	var continued []*outcome
	offerLoad := func(continuationRate int) (firstRounds []*outcome) {
		c.runLoad(3*time.Second, func() {
			for range 3 * limitedRate {
				firstRounds = append(firstRounds, c.submitFrom(c.NewCaller(nil), "hot"))
			}
			for range continuationRate {
				continued = append(continued, c.submitFrom(continuation, "hot"))
			}
		})
		return firstRounds
	}
	offerLoad(limitedRate / 2)
	require.Equal(t, 2900, countSuccessesWithin(continued[:2900], 100*time.Millisecond))
	require.Greater(t, countSuccessesWithin(offerLoad(3*limitedRate), time.Second), 3000*limitedRate/5)
}

func TestDepartedCallerIsServedOnlyWhileNobodyElseWaits(t *testing.T) {
	for _, otherCount := range []int{0, 1000} {
		c := newLimitedClient(t)
		departed := c.NewCaller(nil)
		var outcomes []*outcome
		for range 500 {
			outcomes = append(outcomes, c.submitFrom(departed, "hot"))
		}
		for range otherCount {
			c.submitIncrement("hot")
		}
		departed.MarkDeparted()
		c.runLoad(time.Second, func() {})
		successCount := countSuccessesWithin(outcomes, time.Second)
		require.EqualValues(t, successCount+otherCount, c.cluster.counters["hot"])
		if otherCount == 0 {
			require.Equal(t, len(outcomes), successCount)
		} else {
			require.Less(t, successCount, len(outcomes)/4)
			require.ErrorIs(t, outcomes[len(outcomes)-1].err, ErrNotApplied)
		}
	}
}

// Callers that have closed only their sending direction keep submitting. Others leave 60 ms after their call.
func TestDepartedCallersFailNoCallerThatWaits(t *testing.T) {
	for name, isHalfClosed := range map[string]bool{"half-closed": true, "short timeout": false} {
		t.Run(name, func(t *testing.T) {
			c := newLimitedClient(t)
			const waitingCount = 200
			callers := make([]*Caller, 2*waitingCount)
			latest := make([]*outcome, len(callers))
			var awaited []*outcome
			c.runLoad(5*time.Second, func() {
				for index, o := range latest {
					if o != nil && !o.isDone {
						continue
					}
					if callers[index] == nil || (index >= waitingCount && !isHalfClosed) {
						callers[index] = c.NewCaller(nil)
					}
					latest[index] = c.submitFrom(callers[index], "hot")
					if index < waitingCount {
						awaited = append(awaited, latest[index])
					} else {
						c.cluster.world.After(60*time.Millisecond, callers[index].MarkDeparted)
					}
				}
			})
			require.Greater(t, len(awaited), 5*waitingCount)
			require.Zero(t, countFailures(awaited))
		})
	}
}
