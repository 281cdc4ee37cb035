package gateway

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func controlSocket(t testing.TB, socket net.Conn, use func(descriptor int) error) error {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// dropPackets makes socket lose all that it would receive, until the returned function runs.
func dropPackets(t testing.TB, socket net.Conn) (stopDropping func()) {
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	err := controlSocket(t, socket, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	})
	if errors.Is(err, unix.EPERM) && !suite.IsFull() {
		t.Skipf("this kernel lets only a privileged user attach a filter to a TCP socket: %v", err)
	}
	require.NoError(t, err)
	return func() {
		_ = controlSocket(t, socket, func(descriptor int) error { // The gateway may have closed the socket.
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
	}
}

func findServerSocket(server *Server, client *rawClient) (socket net.Conn) {
	server.visitConnections(func(c *connection) {
		if c.rawSocket.RemoteAddr().String() == client.socket.LocalAddr().String() {
			socket = c.rawSocket.Conn
		}
	})
	return socket
}

func TestSlowPipelineAppliesOnceUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 100})
	server, otherServer, _ := startSlowGateways(t, cluster)
	for targetName, target := range map[string]*Server{"same-gateway": server, "other-gateway": otherServer} {
		// The gateway sees the reset only at a retransmission. That is later than any wait for a proxy.
		runSlowPipelineCase(t, "lost-reset-"+targetName, func(t slowPipelineTest) {
			first := dial(t, server.Address())
			t.startAttempt(first, target)
			stopDropping := dropPackets(t, findServerSocket(server, first))
			first.closeConnection()
			time.AfterFunc(maxFlushTime+time.Second, stopDropping)
			t.requireRefusal(dial(t, target.Address()))
		})
	}
	// A child process has such a copy between its fork and its exec.
	runSlowPipelineCase(t, "copied-descriptor", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, otherServer)
		file, err := first.socket.(*net.TCPConn).File()
		require.NoError(t, err)
		defer func() { require.NoError(t, file.Close()) }()
		first.closeConnection()
		t.requireRefusal(dial(t, otherServer.Address()))
	})
}

// manualAttempt is a slow pipeline with a write, which its gateway has read to its end.
type manualAttempt struct {
	manualGateways
	server *Server
	first  *connection
	client *rawClient
}

// startManualAttempt uses a library without a pipeline timeout, so that only the socket's state decides.
func startManualAttempt(t *testing.T) manualAttempt {
	return startLibraryAttempt(t, "redis-py", minClientTimeout)
}

func startLibraryAttempt(t *testing.T, library string, runTime time.Duration) manualAttempt {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first, client := gateways.startLibraryWrite(server, library)
	first.rawSocket.sharedReadTime.Store(int64(first.input.readTime))
	gateways.advanceClock(runTime)
	first.pipeline.finishBatches()
	first.writer.writeOutput()
	a := manualAttempt{manualGateways: gateways, server: server, first: first, client: client}
	a.waitForState(func(state socketState) bool { return !state.hasUnsentOutput })
	gateways.advanceClock(time.Millisecond)
	return a
}

func (a manualAttempt) waitForState(isExpected func(socketState) bool) {
	require.Eventually(a, func() bool { return isExpected(a.first.rawSocket.getState()) }, testTimeout, time.Millisecond)
}

func (a manualAttempt) writeReply() {
	a.first.output.WriteStatus("OK")
	a.first.writer.writeOutput()
}

// startCheck returns a function that probes for a pipeline that arrives now, and then advances the clock.
func (a manualAttempt) startCheck() (getVerdict func() string) {
	arrivalTime := a.clock.Monotonic()
	query := newResendQuery(a.first)
	return func() string {
		query.AgeNanoseconds = int64(a.clock.Monotonic() - arrivalTime)
		verdict := a.server.slowPipelines.claimResend(query)
		a.advanceClock(probeInterval)
		switch {
		case verdict.IsResend:
			return "resend"
		case verdict.IsUndecided:
			return "undecided"
		}
		return "new"
	}
}

func requireVerdicts(t *testing.T, getVerdict func() string, expected ...string) {
	t.Helper()
	for index, verdict := range expected {
		require.Equal(t, verdict, getVerdict(), "probe %d", index)
	}
}

func TestOnlyAnAcknowledgementProvesARunningPipelineOpen(t *testing.T) {
	for isClosed, expected := range map[bool]string{false: "new", true: "resend"} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			t.Parallel()
			a := startManualAttempt(t)
			stopDropping := dropPackets(t, a.first.rawSocket.Conn)
			if isClosed {
				a.client.closeConnection()
			}
			getVerdict := a.startCheck()
			requireVerdicts(t, getVerdict, "undecided", "undecided", "undecided")
			a.writeReply()
			requireVerdicts(t, getVerdict, "undecided", "undecided", "undecided")
			stopDropping()
			a.waitForState(func(state socketState) bool { return state.isReset || !state.hasUnsentOutput })
			requireVerdicts(t, getVerdict, expected)
		})
	}
}

// On a long link, some output is always in transit.
func TestAcknowledgementProvesOpenBeforeLaterOutput(t *testing.T) {
	a := startManualAttempt(t)
	getVerdict := a.startCheck()
	requireVerdicts(t, getVerdict, "undecided")
	a.writeReply()
	a.waitForState(func(state socketState) bool { return !state.hasUnsentOutput })
	dropPackets(t, a.first.rawSocket.Conn)
	a.writeReply()
	requireVerdicts(t, getVerdict, "new")
}

func TestCloseBetweenTwoProbesIsNoProofOfAnOpenConnection(t *testing.T) {
	a := startManualAttempt(t)
	a.first.resend.recordReplies()
	getVerdict := a.startCheck()
	requireVerdicts(t, getVerdict, "undecided")
	require.NoError(t, a.client.socket.(*net.TCPConn).CloseWrite())
	a.waitForState(func(state socketState) bool { return state.hasPeerClosed })
	requireVerdicts(t, getVerdict, "undecided")
}

// The first pipeline waits in a FEED.READ with BLOCK.
func TestCommandWithoutATimeoutRefusesNoEqualPipeline(t *testing.T) {
	a := startManualAttempt(t)
	getVerdict := a.startCheck()
	a.advanceClock(a.server.config.Timeout)
	requireVerdicts(t, getVerdict, "undecided", "new")
}

func TestClientThatDoesNotReadRefusesNoEqualPipeline(t *testing.T) {
	t.Parallel()
	a := startManualAttempt(t)
	require.NoError(t, a.client.socket.(*net.TCPConn).SetReadBuffer(64<<10))
	go func() { _, _ = a.first.rawSocket.Conn.Write(make([]byte, 16<<20)) }() // The test's end interrupts it.
	a.waitForState(func(state socketState) bool { return state.isOutputBlocked })
	requireVerdicts(t, a.startCheck(), "undecided", "new")
}

func TestUnacknowledgedLastReplyAbandonsAPipeline(t *testing.T) {
	t.Parallel()
	a := startManualAttempt(t)
	dropPackets(t, a.first.rawSocket.Conn)
	a.client.closeConnection()
	a.writeReply()
	a.first.resend.recordEnd()
	requireVerdicts(t, a.startCheck(), "resend")
}

// The client times out just as its last replies arrive.
func TestLostResetOfAnAnsweredPipeline(t *testing.T) {
	a := startLibraryAttempt(t, "unknown", minClientTimeout)
	a.first.resend.recordAnswer()
	dropPackets(t, a.first.rawSocket.Conn)
	a.client.closeConnection()
	requireVerdicts(t, a.startCheck(), "resend", "resend")
}

// The replies leave in time, but the client may be too slow to read them.
func TestKeepAliveProbeDecidesAboutAPipelineThatWasAnsweredEarly(t *testing.T) {
	t.Parallel()
	for isClosed, expected := range map[bool]string{false: "new", true: "resend"} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			t.Parallel()
			a := startLibraryAttempt(t, "unknown", slowPipelineAge)
			// On a slow host, the filter also drops the answers to probes.
			config := net.KeepAliveConfig{Enable: true, Idle: keepAliveTime, Interval: time.Second, Count: 127}
			require.NoError(t, a.first.rawSocket.Conn.(*net.TCPConn).SetKeepAliveConfig(config))
			a.first.resend.recordAnswer()
			requireVerdicts(t, a.startCheck(), "undecided", "new") // The client cannot have timed out yet.
			a.advanceClock(minClientTimeout)
			stopDropping := dropPackets(t, a.first.rawSocket.Conn)
			if isClosed {
				a.client.closeConnection()
			}
			getVerdict := a.startCheck()
			requireVerdicts(t, getVerdict, "undecided", "undecided", "undecided")
			require.Equal(t, minKeepAliveTime, a.getKeepAliveTime())
			segmentCount := a.first.rawSocket.getState().segmentCount
			stopDropping()
			a.waitForState(func(state socketState) bool {
				return state.isReset || (!isClosed && state.segmentCount > segmentCount)
			})
			requireVerdicts(t, getVerdict, expected)

			a.advanceClock(resendWindow)
			a.server.slowPipelines.listPipelines()
			require.Equal(t, keepAliveTime, a.getKeepAliveTime())
		})
	}
}

func (a manualAttempt) getKeepAliveTime() time.Duration {
	var seconds int
	require.NoError(a, controlSocket(a, a.first.rawSocket.Conn, func(descriptor int) (err error) {
		seconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		return err
	}))
	return time.Duration(seconds) * time.Second
}
