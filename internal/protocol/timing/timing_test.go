package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestInequalities(t *testing.T) {
	// slowRound is a log round and a client's round trip on a loaded cluster.
	const slowRound = 100 * time.Millisecond
	for _, rule := range []struct {
		shorter, longer time.Duration
		violation       string
	}{
		{MaxParkTime + slowRound, ResendDelay, "a client resends operations that the leader has parked"},
		{HandoverTimeout + slowRound, ResendDelay, "a client resends operations that wait for a transfer"},
		{MaxParkTime, FetchTimeout, "a fetch is dropped while operations wait for it"},
		{MinProbeDelay, MinProbeGap + MinResponseTimeout, "a client probes only after a new leader may have been elected"},
		{MaxProbeDelay, MaxResponseTimeout, "a client of a slow group probes only after its election"},
		{MaxResponseTimeout, QuorumTimeoutTicks * RaftTick, "a leader steps down although its followers wait for it"},
		{3 * RaftTick, MaxResponseTimeout, "two late heartbeats cause an election on any network"},
		{2 * ResendDelay, ConnectionTimeout, "a connection is replaced before a resend can be answered"},
		{2*RaftTick + MaxResponseTimeout + slowRound, ConnectionTimeout, "an election makes clients replace connections"},
		{ResendDelay + slowRound, MinIdleTime, "a full node closes a connection that waits for a result"},
		{SessionLifetime + 2*MaxStartTimeLead, SessionRetention, "a group whose time is ahead refuses a current session"},
		{2*HeartbeatInterval + slowRound, MaxHeartbeatAge, "one lost heartbeat makes a node count as down"},
		{2*ColdWindow + slowRound, MaxReportAge, "one lost report makes a group count as leaderless"},
	} {
		assert.LessOrEqual(t, rule.shorter, rule.longer, rule.violation)
	}
}
