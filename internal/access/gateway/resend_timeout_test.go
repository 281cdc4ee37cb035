package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// In these tests the first connection stays open, as behind a proxy, with a copied descriptor or after a lost reset.

func (t manualGateways) isResend(server *Server, first *connection) bool {
	t.advanceClock(probeInterval)
	return server.slowPipelines.claimResend(newResendQuery(first)).IsResend
}

func TestPipelineAtItsClientsTimeoutIsResentWithoutAClose(t *testing.T) {
	for _, test := range []struct {
		library string
		// runTime passes before the last reply, if isAnswered, and idleTime between that and the equal pipeline.
		runTime          time.Duration
		isAnswered       bool
		idleTime         time.Duration
		isResendExpected bool
	}{
		{"unknown", 2 * time.Second, false, 0, false},
		{"unknown", 3 * time.Second, false, 0, true},
		{"unknown", 2 * time.Second, true, 2 * time.Second, false},
		{"unknown", 3 * time.Second, true, 2 * time.Second, true},
		{"unknown", 3 * time.Second, true, maxPipelinePause, false},
		{"go-redis", 4 * time.Second, false, 0, false},
		{"go-redis", 5 * time.Second, false, 0, true},
		{"redis-py", time.Minute, false, 0, false},
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		first, _ := gateways.startLibraryWrite(server, test.library)
		gateways.advanceClock(test.runTime)
		if test.isAnswered {
			first.resend.recordAnswer()
		}
		gateways.advanceClock(test.idleTime)
		require.Equal(t, test.isResendExpected, gateways.isResend(server, first), fmt.Sprint(test))
	}
}

func TestRefusalWithoutACloseLeavesTheClaimToTheResend(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	peer := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(minClientTimeout)
	gateways.pollPeer(peer, server)
	require.True(t, gateways.startWrite(peer, manualPipeline).resend.isRefusing())
	abandonPipeline(first)
	require.False(t, server.slowPipelines.abandoned[0].isClaimed())
	require.True(t, gateways.isResend(server, first))
	gateways.advanceClock(resendWindow)
	require.False(t, gateways.isResend(server, first), "a later call")
}

func TestRepeatedSlowPipelineIsNoResend(t *testing.T) {
	for name, repeatCall := range map[string]func(c *connection){
		"on its connection": func(c *connection) {
			c.resend.isWithinPipeline = false
			runInput(t, c, manualPipeline)
		},
		"after a close without a reset": func(c *connection) { c.server.slowPipelines.removeConnection(c, false) },
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		first := gateways.startWrite(server, manualPipeline)
		gateways.advanceClock(time.Minute)
		first.resend.recordAnswer()
		repeatCall(first)
		require.False(t, gateways.isResend(server, first), name)
	}
}

// A proxy has taken all replies and has closed without a reset, or the client has read them. Without a name, that may
// be a repeated bulk load, which the guarantees state as a limit.
func TestCloseWithoutAResetAtTheClientsTimeout(t *testing.T) {
	for _, test := range []struct {
		library          string
		runTime          time.Duration
		isResendExpected bool
	}{
		{"go-redis", 5 * time.Second, true},
		{"go-redis", 4 * time.Second, false},
		{"unknown", 3 * time.Second, false},
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		first, _ := gateways.startLibraryWrite(server, test.library)
		gateways.advanceClock(test.runTime)
		first.resend.recordAnswer()
		first.resend.recordEnd()
		require.Equal(t, test.isResendExpected, gateways.isResend(server, first), fmt.Sprint(test))
	}
}

func TestResendWithALateWriteRetainsAnOpenRecord(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(minClientTimeout)
	first.resend.recordAnswer()
	second := gateways.startReads(server, manualPipeline)
	gateways.advanceClock(resendWindow)
	server.slowPipelines.listPipelines()
	query := newResendQuery(second)
	query.AgeNanoseconds = int64(resendWindow)
	require.True(t, server.slowPipelines.claimResend(query).IsResend)
}

func TestSlowPipelineAppliesOnceWithoutAClose(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 100})
	server, otherServer, _ := startSlowGateways(t, cluster)
	for name, target := range map[string]*Server{"same-gateway": server, "other-gateway": otherServer} {
		test := slowPipelineTest{T: t, name: name}
		test.startAttempt(dial(t, server.Address()), target)
		// This skips the wait for the client's timeout, which ends transitMargin after timeoutTime. The kernel rounds the
		// age of input to its ticks, so without that margin the resend can seem to arrive before timeoutTime.
		server.visitConnections(func(c *connection) {
			c.resend.mutex.Lock()
			defer c.resend.mutex.Unlock()
			c.resend.timeoutTime = min(c.resend.timeoutTime, server.platform.Monotonic()-transitMargin)
		})
		test.requireRefusal(dial(t, target.Address()))
	}
}
