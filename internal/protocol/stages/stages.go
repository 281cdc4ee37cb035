// Package stages divides the latency of a sample of operations into the stages of their path.
//
// Each process measures only intervals on its own monotonic clock, and passes them back with the result.
// The time on the network is what remains of a round trip, so it covers both directions of all hops.
package stages

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Stage is one part of an operation's latency.
type Stage uint8

// The stages. Their order is part of the relay's wire format.
const (
	// Client lasts from the submission until the client sends the attempt that succeeds. It includes
	// route lookups, the linger, and earlier attempts.
	Client Stage = iota
	// Gateway is the same for a gateway, from the arrival of the request.
	Gateway
	// Network is the time in kernels and on links.
	Network
	// Admission, Log and Apply are the leader's [wire.NodeStages].
	Admission
	Log
	Apply
	// Return is the time that the result spends in gateways and in the client.
	Return
	// Count is the number of stages.
	Count
)

func (s Stage) String() string {
	return [Count]string{"client", "gateway", "network", "admission", "log", "apply", "return"}[s]
}

// Times is the duration of each stage of one operation.
type Times [Count]time.Duration

// NewNodeTimes returns the times of an operation as its leader has reported them.
func NewNodeTimes(node wire.NodeStages) Times {
	return Times{Admission: node.Admission, Log: node.Log, Apply: node.Apply}
}

// Hop is the monotonic times at which an operation passed one client or gateway.
type Hop struct {
	// SubmitTime is when the operation arrived, and SendTime when the attempt that was answered left.
	SubmitTime, SendTime time.Duration
	// ReceiveTime is when the response was read from its socket, and FinishTime when the result was
	// passed on.
	ReceiveTime, FinishTime time.Duration
}

// AddHop extends the times that the next process has reported by hop, which is in stage Client or Gateway.
func (t *Times) AddHop(stage Stage, hop Hop) {
	t[Network] += max(hop.ReceiveTime-hop.SendTime-t.Sum(), 0)
	t[stage] += hop.SendTime - hop.SubmitTime
	t[Return] += hop.FinishTime - hop.ReceiveTime
}

// Sum returns the operation's latency.
func (t *Times) Sum() (sum time.Duration) {
	for _, duration := range t {
		sum += duration
	}
	return sum
}

// Append appends the encoded times to buffer, in whole microseconds.
func (t *Times) Append(buffer []byte) []byte {
	for _, duration := range t {
		buffer = wire.AppendMicroseconds(buffer, duration)
	}
	return buffer
}

// ReadTimes reads the times that [Times.Append] wrote.
func ReadTimes(reader *wire.Reader) (times Times) {
	for stage := range times {
		times[stage] = reader.Microseconds()
	}
	return times
}

// sampleRateBits selects one operation in 64. Recording one costs about 100 ns, so an operation pays under 2 ns.
const sampleRateBits = 6

// Selector selects the sampled operations. It is not safe for concurrent use. The zero value selects the
// first operation, so even a short run has a sample.
type Selector struct{ position uint64 }

// SelectNext reports whether the next operation is sampled. The selection follows the golden ratio's
// multiples, which have no period that a pipeline or a pattern of gets and puts could share.
func (s *Selector) SelectNext() bool {
	isSelected := s.position>>(64-sampleRateBits) == 0
	s.position += 0x9e3779b97f4a7c15
	return isSelected
}
