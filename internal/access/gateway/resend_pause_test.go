package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

var (
	longPipeline = strings.Repeat("PING\r\n", 16<<10)
	// firstSegment is a TCP segment of longPipeline that ends between two commands.
	firstSegment = longPipeline[:1448/6*6]
)

// abandonLongPipeline returns a gateway at which a client has abandoned longPipeline after runTime.
func (t manualGateways) abandonLongPipeline(runTime time.Duration) *Server {
	server := t.startGateway()
	first := t.startWrite(server, longPipeline)
	t.advanceClock(runTime)
	abandonPipeline(first)
	return server
}

// isRefused checks input, whose first write has arguments, and whose sender then pauses for as long as the gateway
// waits. The real time between two steps of the clock doubles, so that a slow host adds only a few steps.
func (t manualGateways) isRefused(server *Server, input string, arguments ...[]byte) bool {
	step := lineFeedDelay
	if strings.HasSuffix(input, "\n") {
		step = boundaryPause
	}
	c := t.openConnection(server)
	c.input.overflow = []byte(input)
	require.True(t, c.input.readInput())
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.resend.recordWrite(arguments)
	}()
	for interval := pollInterval; ; interval *= 2 {
		select {
		case <-done:
			c.resend.forgetStarts() // The call itself does not become a slow pipeline.
			server.slowPipelines.removeConnection(c, false)
			return c.resend.isRefusing()
		case <-time.After(interval):
			t.advanceClock(step)
		}
	}
}

func TestResendWhoseSenderPausesIsRefused(t *testing.T) {
	t.Parallel()
	for name, firstPart := range map[string]string{
		"after the first hash":   longPipeline[:(minPrefixSize/6+1)*6],
		"after a segment":        firstSegment,
		"after a buffer":         longPipeline[:(defaultBufferSize/6+1)*6],
		"within a later command": firstSegment + "PI",
	} {
		for _, runTime := range []time.Duration{slowPipelineAge, minClientTimeout} {
			gateways := newManualGateways(t)
			require.True(t, gateways.isRefused(gateways.abandonLongPipeline(runTime), firstPart), "%s, %s", name, runTime)
		}
	}
}

func TestShorterPipelineIsRefusedOnceAndLeavesTheClaimToTheResend(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.abandonLongPipeline(slowPipelineAge)
	require.True(t, gateways.isRefused(server, firstSegment))
	require.False(t, gateways.isRefused(server, firstSegment), "another call")
	require.True(t, gateways.isRefused(server, longPipeline))
}

func TestOtherCallsDoNotUseUpTheRefusalAfterADefaultTimeout(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.abandonLongPipeline(minClientTimeout)
	for _, input := range []string{firstSegment, longPipeline, firstSegment, longPipeline} {
		require.True(t, gateways.isRefused(server, input), "%d bytes", len(input))
	}
	gateways.advanceClock(resendWindow + probeInterval)
	require.False(t, gateways.isRefused(server, longPipeline), "a call after the window")
}

// The calls of a long script have equal first bytes.
func TestPipelineWithAnotherFirstWriteIsNoResend(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.abandonLongPipeline(minClientTimeout)
	for _, input := range []string{firstSegment, longPipeline} {
		require.False(t, gateways.isRefused(server, input, []byte("EVAL"), []byte("other key")), "%d bytes", len(input))
	}
}

// A pipeline that has waited in its socket, or runs slow reads, is listed before its first write.
func TestPipelineThatWasListedBeforeItsWriteRefusesNoOtherWrite(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startReads(server, longPipeline)
	gateways.advanceClock(minClientTimeout)
	require.Len(t, server.slowPipelines.listPipelines().FirstHashes, 1)
	first.resend.recordWrite(nil)
	require.False(t, first.resend.isRefusing())
	abandonPipeline(first)
	require.False(t, gateways.isRefused(server, longPipeline, []byte("EVAL"), []byte("other key")))
	require.True(t, gateways.isRefused(server, longPipeline), "the resend")
}

// The peer has listed a slow pipeline. It then accepts connections and never answers.
func TestSilentPeerRefusesOnlyTheFirstWriteThatItHasListed(t *testing.T) {
	t.Parallel()
	gateways := newManualGateways(t)
	list := gateways.abandonLongPipeline(minClientTimeout).slowPipelines.listPipelines()
	server, _ := startWithoutCluster(t, Config{Timeout: 20 * time.Millisecond})
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, peer.Close()) }()
	server.peerPipelines.done <- struct{}{}
	server.peerPipelines.storeList(peer.Addr().String(), -time.Hour, list, nil)
	isRefused := func(arguments ...[]byte) bool {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, longPipeline)
		c.resend.recordWrite(arguments)
		return c.resend.isRefusing()
	}
	require.False(t, isRefused([]byte("EVAL"), []byte("other key")))
	require.True(t, isRefused(), "the resend")
}

// runPart runs the input of c as its goroutine does, up to a pause between two commands.
func (t manualGateways) runPart(c *connection, part string) {
	runInput(t.T, c, part)
	c.resend.recordWrite(nil)
	t.pauseInput(c)
}

func (t manualGateways) pauseInput(c *connection) {
	c.resend.isWithinPipeline = false
	c.backlog.isCaughtUp = true
	c.resend.recordReplies()
}

// The gateway answers each part before the next arrives, so the parts look like separate calls.
func TestFirstAttemptThatPausesIsRecognized(t *testing.T) {
	t.Parallel()
	header := "ECHO " + strings.Repeat("a", minPrefixSize) + "\r\n"
	for _, test := range []struct {
		middlePart string
		pauseCount int
		isKnownBug bool
	}{
		{"", 1, false},
		{firstSegment, maxStartCount - 1, false},
		{firstSegment, maxStartCount, true},
		{"PING\r\n", maxStartCount - 1, false},
		{"PING\r\n", maxStartCount, true},
		{"*2\r\n$3\r\nGET\r\n$1\r\na\r\n", 2, true},
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		first := gateways.openConnection(server)
		gateways.runPart(first, header)
		for range test.pauseCount - 1 {
			first.resend.recordRead([]byte(test.middlePart))
			first.resend.recordWrite(nil)
			gateways.pauseInput(first)
		}
		runInput(t, first, longPipeline)
		first.resend.recordWrite(nil)
		gateways.advanceClock(minClientTimeout)
		abandonPipeline(first)
		var violation error
		if !gateways.isRefused(server, header+longPipeline) {
			violation = fmt.Errorf("the resend runs after %d pauses, with parts of %d bytes",
				test.pauseCount, len(test.middlePart))
		}
		if test.isKnownBug {
			knownbug.ExpectFailure(t, "paused-attempt-is-forgotten", "the resend runs", violation)
		} else {
			require.NoError(t, violation)
		}
	}
}

// The input after the pause continues the abandoned pipeline for 96 KiB, so the gateway could refuse that part.
func TestResendThatPausesBeforeItsFirstHash(t *testing.T) {
	t.Parallel()
	header := "ECHO " + strings.Repeat("a", minPrefixSize/4) + "\r\n"
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, header+longPipeline)
	gateways.advanceClock(minClientTimeout)
	abandonPipeline(first)
	second := gateways.openConnection(server)
	gateways.runPart(second, header)
	runInput(t, second, longPipeline)
	second.resend.recordWrite(nil)
	var violation error
	if !second.resend.isRefusing() {
		violation = errors.New("the rest of the resend runs")
	}
	knownbug.ExpectFailure(t, "early-pause-hides-resend", "the rest of the resend runs", violation)
}

// The rest of the resend, which may follow at any time, must find no connection to run on.
func TestRefusalClosesItsConnectionAtAPause(t *testing.T) {
	t.Parallel()
	const write = "SET a 1"
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.openConnection(server)
	first.input.readTime = gateways.clock.Monotonic()
	first.resend.recordRead([]byte(write + "\r\n" + firstSegment))
	first.resend.recordWrite(bytes.Fields([]byte(write)))
	gateways.advanceClock(minClientTimeout)
	abandonPipeline(first)

	second := dial(t, server.Address())
	second.writeText(write + "\r\n" + firstSegment + "MULTI\r\n")
	require.Equal(t, resendReply, second.readReply())
	for range strings.Count(firstSegment, "\n") {
		require.Equal(t, resendReply, second.readReply())
	}
	require.Equal(t, "+OK\r\n", second.readReply(), "its last byte follows the pause")
	// A close within a transaction could make the client commit on another connection.
	second.writeText("INCR a\r\nEXEC\r\nINCR a\r\n")
	for _, expected := range []string{"+QUEUED\r\n", resendReply, resendReply} {
		require.Equal(t, expected, second.readReply())
	}
	second.requireClosed()
}

// Each attempt pauses, so the gateway closes its connection, and the library resends it.
func TestEachRetryAfterARefusalIsRefused(t *testing.T) {
	t.Parallel()
	for library, retryCount := range map[string]int{"unknown": maxRetryCount, "redis-py": maxRedisPyRetryCount} {
		gateways := newManualGateways(t)
		gateways.timeout = testTimeout
		server := gateways.startGateway()
		peer := gateways.startGateway()
		first := gateways.startWrite(server, manualPipeline)
		gateways.advanceClock(slowPipelineAge)
		abandonPipeline(first)
		for retryIndex := range retryCount + 1 {
			server, peer = peer, server
			gateways.advanceClock(resendWindow - time.Second)
			gateways.pollPeer(server, peer)
			c, _ := gateways.startLibraryWrite(server, library)
			require.Equal(t, retryIndex < retryCount, c.resend.isRefusing(), "%s, retry %d", library, retryIndex)
			c.resend.recordEnd()
		}
	}
}
