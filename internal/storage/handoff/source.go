package handoff

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// The timeouts adapt between these bounds: short enough to pass a paused replica within a
	// client's deadline, and long enough for a slow disk or link.
	minCallTimeout = 250 * time.Millisecond
	maxCallTimeout = 16 * time.Second
	// timeoutBackoff is how long a replica gets no exports after a timeout, unless all have timed out.
	timeoutBackoff = 2 * time.Second
	// slowBackoff is the same for fetches, after one that waited for the disk.
	slowBackoff = time.Second
	// leaderCallTimeout is the time for one Release or Delete, with all its attempts.
	leaderCallTimeout = 2 * time.Second
)

// source is the target's view of a source group.
type source struct {
	service  *Service
	replicas []*sourceReplica
	// lastIndex is the replica of the latest export. Exports rotate, to spread their cost.
	lastIndex     int
	exportTimeout time.Duration
	leader        *rpc.Group
	leaderTimeout time.Duration
}

type sourceReplica struct {
	address string
	// The replica gets no exports before refusedUntil, and none before backoffUntil if another can.
	refusedUntil, backoffUntil time.Duration
	// slowUntil is backoffUntil for fetches alone.
	slowUntil time.Duration
}

// exportKind says whether an export reads an interval in sequence, or single keys.
type exportKind bool

const (
	intervalExport exportKind = false
	sparseExport   exportKind = true
)

func (r *sourceReplica) getBackoffEnd(kind exportKind) time.Duration {
	if kind == sparseExport {
		return max(r.backoffUntil, r.slowUntil)
	}
	return r.backoffUntil
}

// getSource returns the source for group, with the addresses in state.
func (s *Service) getSource(state *ownership.State, group keyspace.GroupID) *source {
	addresses, known := state.GetAddresses(group), s.sources[group]
	if known != nil && slices.EqualFunc(known.replicas, addresses, func(r *sourceReplica, address string) bool { return r.address == address }) {
		return known
	}
	created := &source{service: s, exportTimeout: minCallTimeout}
	for _, address := range addresses {
		created.replicas = append(created.replicas, &sourceReplica{address: address})
	}
	created.resetLeader(2 * minCallTimeout)
	s.sources[group] = created
	return created
}

func (s *source) resetLeader(attemptTimeout time.Duration) {
	addresses := make([]string, len(s.replicas))
	for index, replica := range s.replicas {
		addresses[index] = replica.address
	}
	s.leader, s.leaderTimeout = rpc.NewGroup(s.service.priorityClient, addresses, attemptTimeout), attemptTimeout
}

// release calls Release. A release record can be large, so a failure raises the next timeout.
func (s *source) release(request *pb.ReleaseRequest, done func(*pb.ReleaseResponse, error)) {
	timeout := s.leaderTimeout
	rpc.CallGroup(s.leader, api.ReleaseSpan, request, 4*timeout, func(response *pb.ReleaseResponse, err error) {
		switch {
		case rpc.GetCode(err) == rpc.CodeUnavailable:
			s.resetLeader(min(timeout+minCallTimeout, maxCallTimeout))
		case err == nil && timeout > 2*minCallTimeout:
			s.resetLeader(2 * minCallTimeout)
		}
		done(response, err)
	})
}

// selectReplica returns the replica for the next export, or nil if all have just refused one. It
// spares the leader, which has the load that the handoff relieves, while a follower answers. But only
// the leader has cached the records that clients read, so it gets the fetches that followers are slow at.
func (s *source) selectReplica(kind exportKind) *sourceReplica {
	now := s.service.config.Platform.Monotonic()
	var fallback *sourceReplica
	leader := s.leader.Preferred()
	for range s.replicas {
		s.lastIndex = (s.lastIndex + 1) % len(s.replicas)
		switch replica := s.replicas[s.lastIndex]; {
		case replica.refusedUntil > now:
		case replica.getBackoffEnd(kind) <= now && replica.address != leader:
			return replica
		case fallback == nil || replica.getBackoffEnd(kind) < fallback.getBackoffEnd(kind):
			fallback = replica
		}
	}
	return fallback
}

// isDiskBound reports whether a recent fetch has waited for a replica's disk.
func (s *source) isDiskBound() bool {
	now := s.service.config.Platform.Monotonic()
	return slices.ContainsFunc(s.replicas, func(replica *sourceReplica) bool { return replica.slowUntil > now })
}

func (s *source) export(client *rpc.Client, replica *sourceReplica, request *pb.ExportRequest, done func(*pb.ImportCommand, error)) {
	clock := s.service.config.Platform
	startTime, timeout := clock.Monotonic(), s.exportTimeout
	rpc.Call(client, replica.address, api.ExportSpan, request, timeout, func(command *pb.ImportCommand, err error) {
		now := clock.Monotonic()
		switch elapsed := now - startTime; {
		case err == nil:
			if replica.backoffUntil = 0; command.GetIsSlow() {
				replica.slowUntil = now + slowBackoff
			}
			s.exportTimeout = min(max(minCallTimeout, 4*elapsed, s.exportTimeout*7/8), maxCallTimeout)
		case elapsed >= timeout:
			replica.backoffUntil = now + timeoutBackoff
			s.exportTimeout = min(max(s.exportTimeout, 2*timeout), maxCallTimeout)
		default:
			replica.refusedUntil = now + retryDelay
		}
		done(command, err)
	})
}
