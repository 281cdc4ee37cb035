// Package timing holds the timeouts on which several packages must agree. Each is either a base value or
// derived from one, and timing_test.go states the inequalities between them. No safety property depends
// on these values: a violated inequality causes duplicate work or a false failure detection.
//
// A timeout that only one package uses stays in that package.
package timing

import "time"

// Failure detection within a group.
const (
	// RaftTick is the period of a leader's heartbeats. Timeouts that detect an unresponsive peer count ticks, not
	// time, so that a process that was paused or starved does not report its peers as unresponsive.
	RaftTick = 100 * time.Millisecond
	// MinProbeGap is the shortest silence of a busy leader after which a follower probes it.
	MinProbeGap = 20 * time.Millisecond
	// A follower campaigns once its probe has been unanswered for a timeout that follows the measured response times,
	// from MinResponseTimeout to MaxResponseTimeout.
	MinResponseTimeout = 60 * time.Millisecond
	MaxResponseTimeout = 500 * time.Millisecond
	// QuorumTimeoutTicks is the number of ticks without a quorum's responses after which a leader steps down.
	QuorumTimeoutTicks = 6
	// A client probes the other replicas after a silence of the leader that follows its usual response time, from
	// MinProbeDelay to MaxProbeDelay. It is therefore probing by the time that one of them is elected.
	MinProbeDelay = 50 * time.Millisecond
	MaxProbeDelay = MaxResponseTimeout
)

// The life of one attempt of an operation.
const (
	// MaxParkTime is how long a leader keeps an operation that it cannot run yet before it refuses it.
	MaxParkTime = 400 * time.Millisecond
	// HandoverTimeout bounds how long operations wait for a leadership transfer or a new term.
	HandoverTimeout = MaxParkTime
	// FetchTimeout is the age at which a handoff's target drops a request for records. The operations
	// that needed them have been refused by then.
	FetchTimeout = MaxParkTime + 100*time.Millisecond
	// ResendDelay is how long a client waits for a result before it sends the attempt to the same leader
	// again. The margin covers a log round and the network after the longest wait at the leader.
	ResendDelay = MaxParkTime + 200*time.Millisecond
	// ConnectionTimeout is how long a connection may answer nothing before it is replaced. After a
	// partition a new connection works at once, whereas TCP retransmission backs off for seconds. It also
	// resolves the address again, which may have named another process.
	ConnectionTimeout = 2 * time.Second
	// MinIdleTime is how long a client must have sent nothing before a full node closes its connection
	// for a new one. A client that still waits for a result has sent again by then.
	MinIdleTime = 2 * ResendDelay
)

// Sessions, the scope of deduplication.
const (
	// SessionLifetime is how long a client issues sequences in one session.
	SessionLifetime = time.Minute
	// MaxStartTimeLead is how far a session's start time may be ahead of a group's log time.
	MaxStartTimeLead = time.Minute
	// SessionRetention is how long after its start time a group accepts a session.
	SessionRetention = 5 * SessionLifetime
	// MaxRenewalAge is how long after its submission a write with an unanswered attempt may move to a new session.
	// An idempotency record that existed at the submission, within its retention, lives for twice as long.
	MaxRenewalAge = 15 * time.Second
)

// ResolveDelay is the age from which a leader treats an intent or a commit record as abandoned by its coordinator.
const ResolveDelay = 500 * time.Millisecond

// MaxResolveDelay bounds the longer delay that a transaction asks for once leaders have aborted an attempt of it.
const MaxResolveDelay = 30 * time.Second

// Liveness as the catalog sees it.
const (
	// HeartbeatInterval is the period at which a node registers with the catalog.
	HeartbeatInterval = time.Second
	// AnchorUpdateDelay is how long a node takes to learn a new cluster time, and to store it with its next heartbeat.
	AnchorUpdateDelay = 2 * HeartbeatInterval
	// StepBackDelay lets a step back of the cluster time reach every storage node before it applies there.
	StepBackDelay = 2 * time.Second
	// MaxHeartbeatAge is the time without a message after which a node counts as down.
	MaxHeartbeatAge = 2*HeartbeatInterval + HeartbeatInterval/2
	// ColdWindow is the length of a cold group's load windows, and so the longest time between its reports.
	ColdWindow = 500 * time.Millisecond
	// MaxReportAge is the time without a report after which a group counts as having no leader, and its load as
	// unknown. It also bounds the time from a window's nonce to its arrival: a longer window spans a pause.
	MaxReportAge = 3 * ColdWindow
	// GatewayHeartbeatInterval is the period at which a gateway registers with every catalog node.
	GatewayHeartbeatInterval = HeartbeatInterval / 2
	// VersionLease is how long after a heartbeat a gateway may assume that a cluster with a feed has kept its version.
	VersionLease = 5 * time.Second
	// MaxGatewayListInterval is the longest time between a busy Go client's requests for the gateways.
	MaxGatewayListInterval = 16 * time.Second
)
