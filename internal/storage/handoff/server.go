package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxTimeDifference is how far the times of the two groups of a handoff may be apart.
const maxTimeDifference = time.Minute

// maxTimeLead is how far the later of those times may be ahead of the source's cluster time, unless both are equal.
// It exceeds the error of a node's cluster time, so a release waits for a shorter lead instead of being refused.
const maxTimeLead = time.Second

// maxClockDifference is the lead of the target's time for which a release does not wait. Nodes' cluster times usually
// differ by less, and a target awaits the lead of its own log time before it asks.
const maxClockDifference = 10 * time.Millisecond

// minColdReadCount is the disk reads during a Release from which its span counts as cold.
const minColdReadCount = 64

// failureLogInterval is the least time between two messages of [Service.logReleaseFailure].
const failureLogInterval = 2 * time.Second

func (s *Service) registerMethods() {
	rpc.Handle(s.config.Server, api.ReleaseSpan, s.executor, s.handleRelease)
	rpc.Handle(s.config.Server, api.DeleteSpan, s.executor, s.handleDelete)
	rpc.Handle(s.config.Server, api.ExportSpan, s.executor, s.handleExport)
	if s.config.Tables != nil {
		rpc.Handle(s.config.Server, api.ExportTables, s.executor, s.handleTableExport)
		rpc.Handle(s.config.Server, api.WithdrawTables, s.executor, s.handleWithdrawal)
	}
}

// proposeAsSource proposes command if this replica leads the source of route. An address can
// outlive its replica, and another group's answer would abort or finish the handoff wrongly.
func (s *Service) proposeAsSource(
	route keyspace.Route, command *pb.OwnershipCommand, done func(releaseRecord []byte, err error),
) {
	replica := s.config.Replica
	if group := replica.Ownership().Group(); group != route.SourceGroup {
		done(nil, rpc.Errorf(rpc.CodeUnavailable, "this replica belongs to group %d, not to the source of %s", group, route))
		return
	}
	if isLeader, leader := replica.GetLeader(); !isLeader {
		done(nil, rpc.NewNotLeaderError(leader))
		return
	}
	if s.awaitsPlan(replica.Ownership()) {
		done(nil, rpc.Errorf(rpc.CodeConflict, "the source of %s awaits the plan of a recovery", route))
		return
	}
	replica.Propose(command, func(releaseRecord []byte, err error) {
		if err != nil {
			err = rpc.Errorf(rpc.CodeUnavailable, "commit a step of %s: %v", route, err)
		}
		done(releaseRecord, err)
	})
}

// isNewRelease reports whether this replica leads the source of route, and has yet to release or refuse it.
func (s *Service) isNewRelease(route keyspace.Route) bool {
	isLeader, _ := s.config.Replica.GetLeader()
	state := s.config.Replica.Ownership()
	return isLeader && state.Group() == route.SourceGroup && !state.IsReleased(route) && !state.HasRefused(route)
}

// checkTargetTime refuses a new release between groups whose times disagree. The target would take over
// the later time, and expire keys early or refuse the sessions of its clients.
func (s *Service) checkTargetTime(route keyspace.Route, targetTime int64) error {
	now := s.config.Replica.Now()
	limit := maxTimeDifference
	if max(now, targetTime)-s.config.Replica.GetClusterTime() > maxTimeLead.Milliseconds() {
		limit = 0 // After a step back, the earlier log time does not catch up by itself.
	}
	if s.isNewRelease(route) && max(now-targetTime, targetTime-now) > limit.Milliseconds() {
		return rpc.Errorf(rpc.CodeConflict, "the source's time %s and the target's time %s differ by over %s",
			time.UnixMilli(now).UTC(), time.UnixMilli(targetTime).UTC(), limit)
	}
	return nil
}

// getLogTimeLead returns how far this group's log time is ahead of its cluster time. It is not positive without a lead.
func (s *Service) getLogTimeLead() time.Duration {
	now := s.config.Replica.Now()
	return time.Duration(now-s.config.Replica.GetClusterTime()) * time.Millisecond
}

// runAfterTimeLead runs task once the source's cluster time has reached the later of two unequal times. Each group
// takes over that time, which would otherwise expire its keys early.
func (s *Service) runAfterTimeLead(route keyspace.Route, targetTime int64, task func()) {
	now := s.config.Replica.Now()
	lead := time.Duration(max(now, targetTime)-s.config.Replica.GetClusterTime()) * time.Millisecond
	hasLead := lead > maxClockDifference || s.getLogTimeLead() > 0
	if now == targetTime || !hasLead || !s.isNewRelease(route) {
		task()
		return
	}
	s.executor.After(min(lead, maxTimeLead), task)
}

// releaseID identifies the Release of one piece.
type releaseID struct {
	generation keyspace.Generation
	start      string
}

func newReleaseID(route keyspace.Route) releaseID {
	return releaseID{route.Generation, string(route.Start)}
}

type releaseReply func(*pb.ReleaseResponse, error)

// handleRelease proposes one Release of a piece at a time, and answers the newest call for it. Each Release
// makes the leader encode the sessions, so repeats after a timeout would keep a slow leader slow.
func (s *Service) handleRelease(request *pb.ReleaseRequest, reply func(*pb.ReleaseResponse, error)) {
	route := request.GetRoute().Decode()
	if err := s.checkTargetTime(route, request.GetTargetTimeMs()); err != nil {
		s.logReleaseFailure(route, err)
		reply(nil, err)
		return
	}
	id := newReleaseID(route)
	earlierReply := s.pendingReleases[id]
	s.pendingReleases[id] = func(response *pb.ReleaseResponse, err error) {
		// The outcome may be that of another lineage's handoff with the same ID.
		if err == nil && !s.config.Replica.Ownership().AgreesWith(request.GetLineage(), route.Generation) {
			reply(nil, rpc.Errorf(rpc.CodeConflict, "the source's routes and %s may be from different catalog logs", route))
			return
		}
		reply(response, err)
	}
	if earlierReply != nil {
		earlierReply(nil, rpc.Errorf(rpc.CodeUnavailable, "a later call has taken over the release of %s", route))
		return
	}
	diskReadCount := s.config.Replica.CountOperations().DiskReads
	finish := func(releaseRecord []byte, err error) {
		response, err := s.getReleaseOutcome(route, releaseRecord, err)
		s.executor.Submit(func() {
			newestReply := s.pendingReleases[id]
			delete(s.pendingReleases, id)
			s.logReleaseFailure(route, err)
			if response.GetReleased() {
				response.SpanBytes = s.outgoingSpans[id].size
				response.IsCold = s.config.Replica.CountOperations().DiskReads >= diskReadCount+minColdReadCount
			}
			newestReply(response, err)
		})
	}
	logged := &pb.ReleaseRequest{Route: request.GetRoute(), Target: request.GetTarget()}
	command := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Release{Release: logged}, Lineage: request.GetLineage()}
	s.runAfterTimeLead(route, request.GetTargetTimeMs(), func() {
		s.checkTargetSpace(request, func() { s.proposeAsSource(route, command, finish) }, func(err error) {
			finish(nil, rpc.Errorf(rpc.CodeUnavailable, "compare the size of %s with the target's disk: %v", route, err))
		})
	})
}

// logReleaseFailure logs err, unless it is nil, while this leader keeps the span. The catalog sees only a timeout.
func (s *Service) logReleaseFailure(route keyspace.Route, err error) {
	if now := s.config.Platform.Monotonic(); err != nil && now >= s.nextFailureLogTime && s.isNewRelease(route) {
		s.nextFailureLogTime = now + failureLogInterval
		s.config.Logger.Info("the source cannot release a route yet", "route", route.ID, "error", err)
	}
}

func (s *Service) getReleaseOutcome(
	route keyspace.Route, releaseRecord []byte, err error,
) (*pb.ReleaseResponse, error) {
	switch {
	case err != nil:
		return nil, err
	case len(releaseRecord) > 0:
		return &pb.ReleaseResponse{Released: true, ReleaseRecord: releaseRecord}, nil
	case s.config.Replica.Ownership().HasRefused(route):
		return &pb.ReleaseResponse{}, nil
	default:
		return nil, rpc.Errorf(rpc.CodeConflict, "the source lacks the route or the results that precede %s", route)
	}
}

func (s *Service) handleDelete(route *pb.Route, reply func(*pb.DeleteResponse, error)) {
	s.proposeAsSource(route.Decode(), &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Delete{Delete: route}},
		func(_ []byte, err error) {
			reply(&pb.DeleteResponse{}, err)
		})
}
