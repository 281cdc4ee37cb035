package gateway

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestSlotsServeBegunWorkFirstAndDepartedClientsLast(t *testing.T) {
	for waiters, expected := range map[string]string{
		"a b begun c":    "begun a b c",
		"departed a b c": "c b a departed",
		"expiring a b c": "c b a",
	} {
		synctest.Test(t, func(t *testing.T) {
			q := &slotQueue{clock: &manualClock{}}
			var order []string
			for name := range strings.FieldsSeq(waiters) {
				var hasDeparted atomic.Bool
				hasDeparted.Store(name == "departed")
				timeout := time.Hour
				if name == "expiring" {
					timeout = time.Second
				}
				go func() {
					if q.acquireSlot(timeout, name == "begun", &hasDeparted) {
						order = append(order, name)
						q.releaseSlot()
					}
				}()
				synctest.Wait()
			}
			time.Sleep(time.Minute)
			q.releaseSlot()
			synctest.Wait()
			require.Equal(t, expected, strings.Join(order, " "))
			require.Equal(t, 1, q.freeCount)
		})
	}
}

// Package dispatch checks, in simulated time, that the operations of a departed caller give way to others.
func TestCloseOfAClientMarksItsCallerAsDeparted(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{})
	c, peer := newUnservedConnection(t, server)
	c.input.readTime = server.platform.Monotonic() - firstPollInterval
	c.attendToClient()
	require.False(t, c.caller.HasDeparted())
	require.NoError(t, peer.socket.Close())
	require.Eventually(t, c.rawSocket.hasPeerClosed, testTimeout, time.Millisecond)
	c.attendToClient()
	require.True(t, c.caller.HasDeparted())

	previousCaller := c.caller
	c.setLogin(users.GetRoleLogin(transport.RoleRead))
	require.NotSame(t, previousCaller, c.caller)
	require.True(t, c.caller.HasDeparted(), "after a login in the rest of the pipeline")
}

func countDepartedConnections(server *Server) (count int) {
	server.visitConnections(func(c *connection) { count += int(countIf(c.hasDeparted.Load())) })
	return count
}

// The commands wait for a paused group, so the gateway notices the close before they finish.
func TestClientThatClosesIsServedByAClusterWithCapacity(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, server.Address())
	observer.requireReplies("GET z", `\$-1`)
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume)
	encodePipeline := func(key string) string {
		unit := [][]string{{"INCR", key}, {"EVAL", incrementScript, "1", key}}
		return "PING\r\n" + encodeCommands(slices.Repeat(unit, 3)...)
	}
	halfClosing := dial(t, server.Address())
	halfClosing.writeText(encodePipeline("z:half"))
	require.NoError(t, halfClosing.socket.(*net.TCPConn).CloseWrite())
	closing := dial(t, server.Address())
	closing.writeText(encodePipeline("z:closed"))
	require.NoError(t, closing.socket.Close())
	require.Eventually(t, func() bool { return countDepartedConnections(server) == 2 }, testTimeout, pollInterval)

	applyToGroup(t, cluster, cluster.Resume)
	for _, expected := range strings.Fields("+PONG :1 :2 :3 :4 :5 :6") {
		require.Equal(t, expected+"\r\n", halfClosing.readReply())
	}
	halfClosing.requireClosed()
	hasApplied := func() bool { return observer.runCommand("GET", "z:closed") == "$1\r\n6\r\n" }
	require.Eventually(t, hasApplied, testTimeout, pollInterval)
}

func TestTakenOverflowCountsUntilItsArrayIsReplaced(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := newConnection(server, nil, nil, 0)
	c.input.overflow = make([]byte, 1<<20)
	retainedBytes := c.input.getRetainedBytes()
	c.input.takeOverflow(make([]byte, 3<<18))
	require.Equal(t, retainedBytes, c.input.getRetainedBytes())
	require.True(t, c.input.growOverflow(0))
	require.Equal(t, retainedBytes-1<<19, c.input.getRetainedBytes())
}

// startOpenLoop sends command ratePerSecond times a second, each on its own connection or an idle one. A client closes
// its connection after clientTimeout.
func startOpenLoop(address string, ratePerSecond int, clientTimeout time.Duration, command ...string) *openLoop {
	l := &openLoop{idle: make(chan net.Conn, 1<<16), stopped: make(chan struct{})}
	text := []byte(encodeCommands(command))
	l.calls.Go(func() {
		for nextTime := time.Now(); ; nextTime = nextTime.Add(time.Second / time.Duration(ratePerSecond)) {
			select {
			case <-l.stopped:
				return
			case <-time.After(time.Until(nextTime)):
			}
			window := l.window.Load()
			l.calls.Go(func() {
				if hasSucceeded := l.callOnce(address, text, clientTimeout); window != nil {
					window.callCount.Add(1)
					window.successCount.Add(countIf(hasSucceeded))
				}
			})
		}
	})
	return l
}

type openLoop struct {
	idle    chan net.Conn
	stopped chan struct{}
	calls   sync.WaitGroup
	// window, unless nil, counts the calls that begin. It is the last of windows.
	window  atomic.Pointer[callCounts]
	windows []*callCounts
	// replies is the set of the replies that clients have received in time.
	replies sync.Map
}

type callCounts struct{ callCount, successCount atomic.Int64 }

func (l *openLoop) startWindow() {
	window := &callCounts{}
	l.windows = append(l.windows, window)
	l.window.Store(window)
}

func (l *openLoop) callOnce(address string, text []byte, timeout time.Duration) (hasSucceeded bool) {
	var socket net.Conn
	select {
	case socket = <-l.idle:
	default:
		var err error
		socket, err = net.Dial("tcp", address)
		if err != nil {
			return false
		}
	}
	_ = socket.SetDeadline(time.Now().Add(timeout))
	_, _ = socket.Write(text) // The read reports a failure.
	reply, err := readReply(bufio.NewReaderSize(socket, 256))
	if err != nil {
		_ = socket.Close()
		return false
	}
	l.idle <- socket
	l.replies.Store(reply, true)
	return reply[0] != '-'
}

// stop returns the share of successes in each window.
func (l *openLoop) stop() (successShares []float64) {
	close(l.stopped)
	l.calls.Wait()
	for len(l.idle) > 0 {
		_ = (<-l.idle).Close()
	}
	for _, window := range l.windows {
		successShares = append(successShares, float64(window.successCount.Load())/float64(max(window.callCount.Load(), 1)))
	}
	return successShares
}

// countReceivedValues returns how many of count integers from firstValue on were replies that arrived in time.
func (l *openLoop) countReceivedValues(firstValue, count int) (receivedCount int) {
	for value := firstValue; value < firstValue+count; value++ {
		_, isReceived := l.replies.Load(fmt.Sprintf(":%d\r\n", value))
		receivedCount += int(countIf(isReceived))
	}
	return receivedCount
}

// The capacity limit is artificial. A stall of the machine loses that capacity, so the shares are relative to what the
// group has served, and each is the median of several windows.
func TestOverloadedGroup(t *testing.T) {
	suite.RequireFull(t)
	const capacity, windowCount = 200, 11
	cluster := clustertest.StartInMemory(t, localcluster.Options{Groups: 1, CapacityLimit: capacity})
	address := cluster.RedisAddress
	measureShares := func(loops ...*openLoop) (shares []float64) {
		time.Sleep(3 * time.Second)
		for range windowCount {
			for _, loop := range loops {
				loop.startWindow()
			}
			time.Sleep(time.Second)
		}
		for _, loop := range loops {
			loop.window.Store(nil)
		}
		for _, loop := range loops {
			windowShares := loop.stop()
			t.Logf("%.2f", windowShares)
			slices.Sort(windowShares)
			shares = append(shares, windowShares[windowCount/2])
		}
		return shares
	}
	t.Run("clients that leave before the timeout", func(t *testing.T) {
		// Each value of the counter is one unit of the group's work, and a window is one second's worth of them.
		const firstValue, endValue = 3 * capacity, (3 + windowCount) * capacity
		loop := startOpenLoop(address, 3*capacity, DefaultTimeout/2, "INCR", "views")
		stop := sync.OnceValue(loop.stop)
		defer stop()
		require.Eventually(t, func() bool { return loop.countReceivedValues(endValue, 10*capacity) > 0 },
			3*time.Minute, 100*time.Millisecond)
		stop()
		var receivedCounts []int
		for value := firstValue; value < endValue; value += capacity {
			receivedCounts = append(receivedCounts, loop.countReceivedValues(value, capacity))
		}
		t.Log(receivedCounts)
		slices.Sort(receivedCounts)
		require.Greater(t, receivedCounts[windowCount/2], capacity*85/100)
	})
	t.Run("script on a polled key", func(t *testing.T) {
		const release = "if redis.call('GET', KEYS[1]) then return redis.call('DEL', KEYS[1]) end return 0"
		shares := measureShares(startOpenLoop(address, 20, testTimeout, "EVAL", release, "1", "lock"),
			startOpenLoop(address, 3*capacity, testTimeout, "SET", "lock", "token", "NX"))
		require.Greater(t, shares[0], shares[1]/2)
	})
}
