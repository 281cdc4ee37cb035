package capture

import (
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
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
)

// attempt is one barrier, and the reading of its pins if it succeeds.
type attempt struct {
	capture   *Capture
	clusterID string
	// restoreEpoch and routeVersion are the cluster's before the markers.
	restoreEpoch, routeVersion uint64
	groups                     []*group
	// hasPartWriters is set if all nodes serve [api.WritePart].
	hasPartWriters bool
	// readingCount is the parts that this process is reading. waitingReads begin once it is below readerCount.
	readingCount int
	waitingReads []func()
}

// newAttempt leaves out the groups that store nothing, so that they may be down. If one has acquired
// a span, the pinned ownership shows that, and the next attempt includes it.
func newAttempt(c *Capture, status documents.Status) *attempt {
	a := &attempt{capture: c, clusterID: status.ClusterID, restoreEpoch: status.RestoreEpoch}
	a.routeVersion = status.Catalog.Version
	a.hasPartWriters = version.BackupParts.IsEnabled(status.ClusterVersion)
	pinID := c.config.Platform.Random() | 1
	// A forced group of release 0.2.0 gives pins. If the catalog was forced too, any group may have its keys.
	needsAllGroups := status.Catalog.Term >= wire.ForcedTermGap &&
		!version.PlannedRecovery.IsEnabled(status.ClusterVersion)
	for _, described := range status.Groups {
		if status.MayStoreKeys(described) || needsAllGroups {
			g := c.newGroup(described.ID, listLeaderFirst(described), pinID)
			g.members = described.Replicas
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

// findLeaders also opens the connections, so that no group pauses for a handshake or a dead group. No log is paused
// yet, so it waits for all groups, and its error names each one that has failed.
func (a *attempt) findLeaders() {
	var failures []error
	a.runStep("find the leader", func(g *group, done func(error)) {
		request := &pb.PauseLogRequest{Pin: g.pin}
		rpc.CallGroup(g.leader, api.PauseLog, request, searchTimeout, func(_ *pb.LogPosition, err error) {
			if err != nil {
				failures = append(failures, fmt.Errorf("find the leader of group %d: %w", g.id, err))
			}
			done(nil)
		})
	}, func() {
		if len(failures) > 0 {
			a.capture.retry(errors.Join(failures...))
		} else {
			a.pauseLogs()
		}
	}, a.capture.retry)
}

func (a *attempt) pauseLogs() {
	c := a.capture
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
	var cut Result
	next := a.describePins
	if c.config.IsCut {
		cut = a.selectCut()
		next = func() { a.confirmCut(cut) }
	}
	a.runStep("mark the log", func(g *group, done func(error)) {
		request := &pb.MarkLogRequest{Pin: g.pin, Last: g.last, CutStamp: uint64(cut.Stamp)}
		rpc.Call(c.calls, g.leader.Preferred(), api.MarkLog, request, searchTimeout, func(_ *pb.MarkLogResponse, err error) {
			done(err)
		})
	}, next, func(cause error) {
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

func (a *attempt) readPins(status documents.Status) {
	pieces, err := selectCopies(a.groups)
	if err == nil {
		err = decideIntents(a.groups)
	}
	if err != nil {
		a.capture.retry(err)
		return
	}
	result := Result{ClusterID: a.clusterID, ShortestRetentionSeconds: status.ShortestIdempotencyRetentionSeconds}
	var logTime int64
	for _, g := range a.groups {
		logTime = max(logTime, g.description.GetLogTimeMs())
		result.MaxRevision = max(result.MaxRevision, g.description.GetRevision())
		result.RestoredAttemptTimeMs = max(result.RestoredAttemptTimeMs, g.description.GetRestoredAttemptTimeMs())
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
