package gateway

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// steppingClock advances by 10 ms at each reading.
type steppingClock struct{ *manualClock }

func (c steppingClock) Monotonic() time.Duration {
	c.advance(10 * time.Millisecond)
	return c.manualClock.Monotonic()
}

// receiveOldPipeline returns a connection of go-redis 8 whose pipeline has begun with commandName, age ago. The
// command lacks its key, so it needs no cluster.
func receiveOldPipeline(t *testing.T, commandName string, age time.Duration) *connection {
	server, clock := startWithManualClock(t, Config{})
	commands := slices.Concat([][]string{{commandName}}, slices.Repeat([][]string{{"ping"}}, 10_000))
	c, peer := receiveStart(t, server, "", encodeCommands(commands...))
	require.NoError(t, peer.socket.(*net.TCPConn).SetReadBuffer(defaultBufferSize))
	require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(maxWriteSize))
	c.backlog.parsedBytes = maxReadAhead // The size of the input permits any refusals.
	clock.advance(age)
	c.abort.server = &Server{config: server.config, platform: steppingClock{clock}}
	return c
}

// The input has arrived at once, but the client acknowledges little output, as on a link that is slow only towards it.
func TestOutputWaitsForTheAcknowledgementOfEarlierOutput(t *testing.T) {
	for name, test := range map[string]struct {
		commandName     string
		age             time.Duration
		isAbortExpected bool
	}{
		"refusals":               {"incr", oldGoRedisPipelineLimit, true},
		"late replies":           {"incr", 1500 * time.Millisecond, true},
		"prompt replies":         {"incr", 0, false},
		"pipeline with no write": {"get", 1500 * time.Millisecond, false},
	} {
		c := receiveOldPipeline(t, test.commandName, test.age)
		output := make([]byte, maxWriteSize)
		for size := c.rawSocket.send(output); size > 0; size = c.rawSocket.send(output) {
			c.abort.outputSize += size
		}
		c.abort.countOutput(1)
		require.Equal(t, test.isAbortExpected, c.abort.isStarted(), name)
	}
}

func TestFirstWriteWaitsForTheAcknowledgementOfEarlierReads(t *testing.T) {
	for age, isAdmissionExpected := range map[time.Duration]bool{0: true, 1500 * time.Millisecond: false} {
		c := receiveOldPipeline(t, "get", age)
		output := make([]byte, maxWriteSize)
		for size := c.rawSocket.send(output); size > 0; size = c.rawSocket.send(output) {
			c.abort.countOutput(size)
		}
		require.Equal(t, isAdmissionExpected, c.abort.admitWriteCommand(), age)
	}
}

// Earlier commands in quick succession are the ordinary traffic of a pooled connection, and show no full-duplex client.
func TestPipelineOfABusyConnectionWaitsForAcknowledgement(t *testing.T) {
	isAbortedAfter := func(earlierCommandCount int) bool {
		server, clock := startWithManualClock(t, Config{})
		c, peer := newUnservedConnection(t, server)
		require.NoError(t, peer.socket.(*net.TCPConn).SetReadBuffer(defaultBufferSize))
		require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(maxWriteSize))
		for range earlierCommandCount {
			runInput(t, c, encodeCommands([]string{"ping"}))
			c.backlog.checkBacklog()
			c.output.Buffer = nil
			clock.advance(time.Millisecond)
		}
		runInput(t, c, encodeCommands([]string{"incr"})) // It lacks its key, so it needs no cluster.
		c.backlog.isShortPipeline = false                // Its replies exceed outputFlushSize.
		clock.advance(time.Second)
		c.abort.server = &Server{config: server.config, platform: steppingClock{clock}}
		output := make([]byte, maxWriteSize)
		for size := c.rawSocket.send(output); size > 0; size = c.rawSocket.send(output) {
			c.abort.outputSize += size
		}
		c.abort.countOutput(1)
		return c.abort.isStarted()
	}
	require.True(t, isAbortedAfter(1))
	require.True(t, isAbortedAfter(10))
}

// The link's rate is unknown before the first large reply, because go-redis 8 accepts no padding.
func TestLateLargeReplyCausesNoResend(t *testing.T) {
	c := receiveOldPipeline(t, "incr", 1500*time.Millisecond)
	c.abort.countOutput(1 << 20)
	var violation error
	if !c.abort.isStarted() {
		violation = errors.New("the reply is written, although the link may need over 1.5 s for it")
	}
	knownbug.ExpectFailure(t, "late-reply-causes-resend", "the reply is written", violation)
}
