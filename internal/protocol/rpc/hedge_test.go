package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

type groupCaller func(*Group, Method[text, text], text, time.Duration, func(text, error))

// countCallsOfSlowLeader lets 200 processes call for 10 s, one call at a time each. The leader serves 500 calls a
// second, so its queue delay exceeds the attempt timeout.
func countCallsOfSlowLeader(t *testing.T, call groupCaller) (successCount, failureCount int) {
	world := simworld.NewWorld(1)
	startServer(t, world, "leader", "leader").TaskDelay = func(string) time.Duration { return 2 * time.Millisecond }
	startServer(t, world, "follower", "leader")
	for index := range 200 {
		process := world.NewProcess(fmt.Sprint("caller-", index), transport.RoleNode)
		executor := process.NewExecutor("main")
		group := NewGroup(NewClient(process, process, executor), []string{"leader", "follower"}, 250*time.Millisecond)
		var repeatCall func()
		repeatCall = func() {
			call(group, getName, wrapperspb.String(""), time.Second, func(_ text, err error) {
				if err == nil {
					successCount++
				} else {
					failureCount++
				}
				repeatCall()
			})
		}
		executor.Submit(repeatCall)
	}
	world.RunFor(10 * time.Second)
	return successCount, failureCount
}

func TestHedgedCallsKeepTheThroughputOfASlowLeader(t *testing.T) {
	successCount, failureCount := countCallsOfSlowLeader(t, CallGroupHedged[text, text])
	t.Logf("hedged: %d calls succeeded, %d failed", successCount, failureCount)
	require.Zero(t, failureCount)
	require.Greater(t, successCount, 4000)

	successCount, failureCount = countCallsOfSlowLeader(t, CallGroup[text, text])
	t.Logf("repeated: %d calls succeeded, %d failed", successCount, failureCount)
	require.Greater(t, failureCount, successCount, "the load does not overwhelm plain calls")
}

func TestHedgedCallCompletesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		addresses                   []string
		expectedName, expectedError string
	}{
		"past bad replicas": {[]string{"crashed", "paused", "stale", "leader"}, "leader", ""},
		"no leader":         {[]string{"paused", "stale"}, "", "did not answer|not the leader"},
		"refused":           {[]string{"crashed"}, "", "connection refused"},
	} {
		t.Run(name, func(t *testing.T) {
			world := simworld.NewWorld(1)
			paused := startServer(t, world, "paused", "paused")
			paused.Pause()
			world.After(1100*time.Millisecond, paused.Resume)
			startServer(t, world, "stale", "paused")
			startServer(t, world, "leader", "leader")
			process := world.NewProcess("caller", transport.RoleNode)
			executor := process.NewExecutor("main")
			group := NewGroup(NewClient(process, process, executor), test.addresses, 100*time.Millisecond)
			callbackCount := 0
			executor.Submit(func() {
				CallGroupHedged(group, getName, wrapperspb.String(""), time.Second, func(response text, err error) {
					callbackCount++
					require.Equal(t, test.expectedName, response.GetValue())
					if test.expectedError != "" {
						require.Error(t, err)
						require.Regexp(t, test.expectedError, err.Error())
					}
				})
			})
			world.RunFor(5 * time.Second)
			require.Equal(t, 1, callbackCount)
		})
	}
}

func TestHedgedCallWaitsOnlyForAnAdvancingReply(t *testing.T) {
	const transferTimeout = 5 * time.Second
	slowReply := simworld.Fate{Delay: 3 * time.Second, ReportsProgress: true}
	interruptedReply := simworld.Fate{Delay: 2 * time.Second, ReportsProgress: true, Drop: true}
	for name, test := range map[string]struct {
		fate                              simworld.Fate
		transferTimeout, expectedDuration time.Duration
		expectsSuccess                    bool
	}{
		"slow":                {slowReply, transferTimeout, slowReply.Delay, true},
		"no transfer timeout": {slowReply, 0, time.Second, false},
		"too slow":            {slowReply, 2 * time.Second, 2 * time.Second, false},
		"silent":              {simworld.Fate{Delay: 3 * time.Second}, transferTimeout, time.Second, false},
		"interrupted":         {interruptedReply, transferTimeout, interruptedReply.Delay + progressTimeout, false},
	} {
		t.Run(name, func(t *testing.T) {
			world := simworld.NewWorld(1)
			startServer(t, world, "leader", "leader")
			startServer(t, world, "follower", "leader")
			var replyCount, callbackCount int
			world.Intercept = func(frame simworld.Frame) simworld.Fate {
				const pingReplySize = 2
				if frame.From != "leader" || len(frame.Payload) == pingReplySize {
					return simworld.Fate{}
				}
				replyCount++
				return test.fate
			}
			process := world.NewProcess("caller", transport.RoleNode)
			executor := process.NewExecutor("main")
			group := NewGroup(NewClient(process, process, executor), []string{"leader", "follower"}, 250*time.Millisecond)
			group.SetTransferTimeout(test.transferTimeout)
			executor.Submit(func() {
				start := world.Now()
				CallGroupHedged(group, getName, wrapperspb.String(""), time.Second, func(_ text, err error) {
					callbackCount++
					require.Equal(t, test.expectsSuccess, err == nil, "error: %v", err)
					require.InDelta(t, test.expectedDuration.Seconds(), (world.Now() - start).Seconds(), 0.1)
				})
			})
			world.RunFor(10 * time.Second)
			require.Equal(t, 1, callbackCount)
			require.Equal(t, 1, replyCount)
		})
	}
}
