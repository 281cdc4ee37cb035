package node

import (
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/storage/detour"
)

// detourServer is both ends of this node's detours. Like their connections, it outlives a replica.
type detourServer struct {
	forwarder detour.Forwarder
	// replica is the last one that has started.
	replica atomic.Pointer[replica]
}

// serveDetours runs on the lifecycle executor.
func (r *replica) serveDetours() {
	n := r.node
	s := &n.detours
	if s.replica.Swap(r) != nil {
		return
	}
	s.forwarder.Network = n.config.Network
	s.forwarder.GetLeaderAddress = s.getOtherLeaderAddress
	// A follower does not use the queues of its data path, so detours get the memory of one.
	s.forwarder.Output = sendlimit.NewLimiter(n.process.Executor, int(n.config.MemoryBudget*queueBudgetPercent/100))
	n.process.Mux.Register(transport.KindDetour, transport.RoleRead, &s.forwarder)
	receiver := &detour.Receiver{Users: n.config.Users, Handler: s}
	n.process.Mux.Register(transport.KindDelegated, transport.RoleNode, receiver)
}

func (s *detourServer) getOtherLeaderAddress() string {
	r := s.replica.Load()
	if leadership := r.leadership.Load(); leadership != nil && leadership.LeaderID != r.id {
		return leadership.LeaderAddress
	}
	return ""
}

// HandleFrame implements [transport.Handler].
func (s *detourServer) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	return s.replica.Load().data.HandleFrame(conn, kind, payload)
}

// HandleClose implements [transport.Handler].
func (s *detourServer) HandleClose(conn transport.Conn, cause error) {
	s.replica.Load().data.HandleClose(conn, cause)
}

// countClientFrames counts a detour at its follower, so a leader that no client reaches directly hands over.
// A leader also counts the progress of incomplete frames. A follower does not, because their senders may only have
// missed a handover.
func (r *replica) countClientFrames() uint64 {
	count := r.data.CountFrames() + r.node.detours.forwarder.CountFrames()
	counter, isCounter := r.node.config.Network.(transport.ClientProgressCounter)
	if leadership := r.leadership.Load(); isCounter && leadership != nil && leadership.IsLeader {
		count += counter.CountClientProgress()
	}
	return count
}
