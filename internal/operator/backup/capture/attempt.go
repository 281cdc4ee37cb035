package capture

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// searchTimeout bounds the search for a leader, and the commit of a marker. It outlasts a failover.
	searchTimeout = 3 * time.Second
	// pageAttemptTimeout is how long a silent replica delays the read of a page from the next one.
	pageAttemptTimeout = 5 * time.Second
	// renewalInterval is a small part of the lease of a pin.
	renewalInterval = time.Minute
	// maxIncompleteAttempts bounds the barriers that are tried without a group that should have keys. The first
	// may only find the groups that have them instead.
	maxIncompleteAttempts = 2
)

// attempt is one barrier, and the reading of its pins if it succeeds.
type attempt struct {
	capture   *Capture
	clusterID string
	// restoreEpoch is the cluster's before the markers.
	restoreEpoch uint64
	groups       []*group
}

// newAttempt leaves out the groups that store nothing, so that they may be down. If one has acquired
// a span, the pinned ownership shows that, and the next attempt includes it.
func newAttempt(c *Capture, status documents.Status) *attempt {
	a := &attempt{capture: c, clusterID: status.ClusterID, restoreEpoch: status.RestoreEpoch}
	pinID := c.config.Platform.Random() | 1
	for _, described := range status.Groups {
		if status.MayStoreKeys(described) || c.peers != nil {
			g := c.newGroup(described.ID, listLeaderFirst(described), pinID)
			g.members = described.Replicas
			// A forced recovery of the catalog can restore the record of a group that was drained and erased.
			mayBeErased := c.leaderless[g.id] && c.incompleteCount < maxIncompleteAttempts
			g.isOptional = !status.MayStoreKeys(described) || mayBeErased
			a.groups = append(a.groups, g)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if _, isListed := status.FindGroup(id); !isListed {
			g := c.newGroup(id, c.peers[id], pinID)
			g.isOptional = true
			a.groups = append(a.groups, g)
		}
	}
	return a
}

func (a *attempt) isCurrent() bool { return a.capture.attempt == a }

// runStep runs step for all groups at once, and then next. The first failure goes to fail instead.
func (a *attempt) runStep(name string, step func(g *group, done func(error)), next func(), fail func(error)) {
	if len(a.groups) == 0 {
		fail(errors.New("the cluster has no storage group"))
	}
	remainingCount := len(a.groups)
	for _, g := range a.groups {
		step(g, func(err error) {
			remainingCount--
			switch {
			case !a.isCurrent():
			case err != nil:
				fail(fmt.Errorf("%s of group %d: %w", name, g.id, err))
			case remainingCount == 0:
				next()
			}
		})
	}
}

// findLeaders also opens the connections, so that no group pauses for a handshake or a dead group.
func (a *attempt) findLeaders() {
	a.runStep("find the leader", func(g *group, done func(error)) {
		request := &pb.PauseLogRequest{Pin: g.pin}
		rpc.CallGroup(g.leader, api.PauseLog, request, searchTimeout, func(_ *pb.LogPosition, err error) {
			g.isDown = err != nil
			if g.isOptional {
				err = nil
			} else if g.isDown {
				a.capture.leaderless[g.id] = true
			}
			done(err)
		})
	}, a.pauseLogs, a.capture.retry)
}

func (a *attempt) pauseLogs() {
	c := a.capture
	a.groups = slices.DeleteFunc(a.groups, func(g *group) bool { return g.isDown })
	if len(a.groups) == 0 && len(c.leaderless) > 0 {
		c.incompleteCount = maxIncompleteAttempts
		c.retry(errors.New("no storage group has a leader"))
		return
	}
	a.runStep("pause the log", func(g *group, done func(error)) {
		request := &pb.PauseLogRequest{Pin: g.pin, TimeoutNanos: int64(c.pauseTimeout)}
		// The log of an idle group does not advance after its pause, so a late reply can still succeed.
		rpc.Call(c.calls, g.leader.Preferred(), api.PauseLog, request, attemptTimeout, func(last *pb.LogPosition, err error) {
			g.last = last
			done(err)
		})
	}, a.markLogs, c.retry)
}

func (a *attempt) markLogs() {
	c := a.capture
	a.runStep("mark the log", func(g *group, done func(error)) {
		request := &pb.MarkLogRequest{Pin: g.pin, Last: g.last}
		rpc.Call(c.calls, g.leader.Preferred(), api.MarkLog, request, searchTimeout, func(_ *pb.MarkLogResponse, err error) {
			done(err)
		})
	}, a.describePins, func(cause error) {
		c.pauseTimeout = min(c.pauseTimeout+pauseTimeoutStep, api.MaxLogPause)
		c.retry(cause)
	})
}

// describePins waits for a checkpoint on one follower of each group.
func (a *attempt) describePins() {
	c := a.capture
	a.runStep("find a pin", func(g *group, done func(error)) {
		timeout := c.config.Timeout / 4
		rpc.CallGroup(g.replicas, api.DescribePin, g.pin, timeout, func(description *pb.PinDescription, err error) {
			g.description = description
			done(err)
		})
	}, a.readRetention, c.retry)
}

// readRetention follows the markers, so it sees every retention that a group had applied by then.
func (a *attempt) readRetention() {
	c := a.capture
	c.readStatus(c.config.Timeout/4, func(status documents.Status, err error) {
		switch {
		case !a.isCurrent():
		case err != nil:
			c.retry(fmt.Errorf("read the settings at the catalog: %w", err))
		case status.RestoreEpoch != a.restoreEpoch:
			c.retry(errors.New("a restore has begun meanwhile"))
		default:
			a.readPins(status)
		}
	})
}

// checkOmittedGroups requires a pin of every group that may store keys if a pinned group has had a forced recovery.
// That group can have lost a Release, so that only the target's pin shows that its copy is stale. If the catalog has
// had a forced recovery too, it can have lost the same move, and any group may store keys.
func (a *attempt) checkOmittedGroups(status documents.Status) error {
	isForced := func(g *group) bool { return g.last.GetTerm() >= wire.ForcedTermGap }
	if !slices.ContainsFunc(a.groups, isForced) {
		return nil
	}
	ids := slices.Sorted(maps.Keys(status.UnlistedGroups))
	for _, described := range status.Groups {
		if status.MayStoreKeys(described) || status.Catalog.Term >= wire.ForcedTermGap {
			ids = append(ids, described.ID)
		}
	}
	for _, id := range ids {
		if !slices.ContainsFunc(a.groups, func(g *group) bool { return g.id == id }) {
			return fmt.Errorf("group %d has no pin, and may own keys whose move a forced recovery has lost", id)
		}
	}
	return nil
}

func (a *attempt) readPins(status documents.Status) {
	pieces, err := selectCopies(a.groups)
	if err == nil {
		err = a.checkOmittedGroups(status)
	}
	if err == nil {
		err = decideIntents(a.groups)
	}
	if err != nil {
		if len(a.capture.leaderless) > 0 {
			a.capture.incompleteCount++
		}
		a.widenSearch()
		for id, addresses := range status.UnlistedGroups {
			a.capture.addPeer(id, addresses)
		}
		a.capture.retry(err)
		return
	}
	result := Result{ClusterID: a.clusterID, ShortestRetentionSeconds: status.ShortestIdempotencyRetentionSeconds}
	var logTime int64
	for _, g := range a.groups {
		logTime = max(logTime, g.description.GetLogTimeMs())
		result.MaxRevision = max(result.MaxRevision, g.description.GetRevision())
	}
	result.LogTime = time.UnixMilli(logTime).UTC()
	a.capture.executor.After(renewalInterval, a.renewPins)
	a.capture.executor.After(refreshInterval, a.refreshGroups)
	a.readPieces(pieces, func(err error) { a.capture.finish(result, err) })
}

// renewPins keeps the pins that are not being read, so that each follower can replace the other.
func (a *attempt) renewPins() {
	if !a.isCurrent() {
		return
	}
	for _, g := range a.groups {
		for _, address := range g.addresses {
			rpc.Call(a.capture.calls, address, api.DescribePin, g.pin, pageAttemptTimeout, func(*pb.PinDescription, error) {})
		}
	}
	a.capture.executor.After(renewalInterval, a.renewPins)
}

// releasePins calls every replica once. The pin of one that does not answer expires.
func (a *attempt) releasePins(done func()) {
	remainingCount := 1
	countReply := func(*pb.ReleasePinResponse, error) {
		remainingCount--
		if remainingCount == 0 {
			done()
		}
	}
	for _, g := range a.groups {
		for _, address := range g.addresses {
			remainingCount++
			rpc.Call(a.capture.calls, address, api.ReleasePin, g.pin, attemptTimeout, countReply)
		}
	}
	countReply(nil, nil)
}
