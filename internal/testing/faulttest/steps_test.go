//go:build !race

package faulttest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	sourceGroup  keyspace.GroupID = 1
	targetGroup  keyspace.GroupID = 2
	stepKeyCount                  = 12
)

// movedKey is the first key of the span that the tests move, and a counter.
var movedKey = formatKey(3)

// A step is a moment of a handoff. The moment at which a call or its reply is sent precedes the
// log entry that it causes, and the phase follows that entry.
type step struct {
	name string
	// The step is reached at phase, or at the first frame after it that matches isFrame.
	phase   pb.HandoffReport_Phase
	isFrame func(*cluster, simworld.Frame) bool
	// isState, if set, replaces both.
	isState func(*cluster) bool
}

var steps = []step{
	{name: "before commit", isFrame: matchCall(api.ChangeManually.Name)},
	{name: "after commit", isState: (*cluster).hasCutAtMovedKey},
	{name: "before prepare", isFrame: matchCall(api.DirectGroup.Name)},
	{name: "after prepare", phase: pb.HandoffReport_PREPARED},
	{name: "before release", isFrame: matchCall(api.ReleaseSpan.Name)},
	{name: "after release", phase: pb.HandoffReport_RELEASED},
	{name: "before acquire", phase: pb.HandoffReport_RELEASED, isFrame: isSourceReply},
	{name: "after acquire", phase: pb.HandoffReport_ACQUIRED},
	{name: "before import", phase: pb.HandoffReport_ACQUIRED, isFrame: isSourceReply},
	{
		name:    "after import",
		isState: matchTargetSpanState(func(spanState *ownership.SpanState) bool { return len(spanState.Imported) > 0 }),
	},
	{name: "after completion", phase: pb.HandoffReport_IMPORTED},
	{name: "before delete", isFrame: matchCall(api.DeleteSpan.Name)},
	{name: "after delete", phase: pb.HandoffReport_DELETED},
	{name: "before finish", phase: pb.HandoffReport_DELETED, isFrame: isSourceReply},
	{name: "after finish", isState: matchTargetSpanState(func(spanState *ownership.SpanState) bool {
		return spanState.Phase == ownership.Owned && !spanState.IsMoving()
	})},
	{name: "before clear", phase: pb.HandoffReport_DELETED, isFrame: func(c *cluster, frame simworld.Frame) bool {
		return c.isMember(frame.From, sourceGroup) && matchCall(api.ReportGroup.Name)(c, frame)
	}},
	{name: "after clear", isState: func(c *cluster) bool {
		return c.hasCutAtMovedKey() && len(c.findView().ListHandoffs()) == 0
	}},
}

func (c *cluster) hasCutAtMovedKey() bool {
	view := c.findView()
	if view == nil {
		return false
	}
	route, _ := view.FindRoute([]byte(movedKey))
	return string(route.Start) == movedKey
}

// matchCall matches the requests of method, whose name follows a call ID of at most 10 bytes.
func matchCall(method string) func(*cluster, simworld.Frame) bool {
	return func(_ *cluster, frame simworld.Frame) bool {
		return frame.Kind == transport.KindCall &&
			bytes.Contains(frame.Payload[:min(len(frame.Payload), 11+len(method))], []byte(method))
	}
}

func isSourceReply(c *cluster, frame simworld.Frame) bool {
	return c.isMember(frame.From, sourceGroup) && c.isMember(frame.To, targetGroup)
}

func (c *cluster) isMember(name string, group keyspace.GroupID) bool {
	return slices.ContainsFunc(c.groups[group], func(m *machine) bool { return m.name == name })
}

func matchTargetSpanState(matches func(*ownership.SpanState) bool) func(*cluster) bool {
	return func(c *cluster) bool {
		leader := c.findLeader(targetGroup)
		return leader != nil && matches(leader.getOwnership().Find([]byte(movedKey)))
	}
}

// startMove returns a cluster under load, at the moment at which a move from movedKey on reaches step.
func startMove(t *testing.T, seed uint64, step step) *cluster {
	c := startCluster(t, clusterOptions{seed: seed})
	c.loadBulkData(stepKeyCount, 24<<10)
	c.newClient().startWorkers(4, 15*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount))
	c.runFor(30 * time.Millisecond)
	c.runMoveToStep(step)
	return c
}

// runMoveToStep starts a move from movedKey on, and returns at the moment at which it reaches step.
func (c *cluster) runMoveToStep(step step) {
	hasPhase := func() bool {
		return step.phase == pb.HandoffReport_PHASE_UNSPECIFIED || c.observer.hasReached(step.phase)
	}
	hasFrame := step.isFrame == nil
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		c.observer.observe()
		hasFrame = hasFrame || hasPhase() && step.isFrame(c, frame)
		return simworld.Fate{}
	}
	c.operator.requestChange(newSplit(newCut(movedKey, targetGroup)), waitTimeout/2)
	c.waitUntil("step "+step.name, func() bool {
		return hasPhase() && hasFrame && (step.isState == nil || step.isState(c))
	})
}

// After a crash at any step the split is applied exactly once, its handoff finishes or is undone,
// and no operation fails.
func TestCrashAtEveryHandoffStep(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	crashTargets := []struct {
		name  string
		group keyspace.GroupID
	}{{"catalog", keyspace.CatalogGroup}, {"source", sourceGroup}, {"target", targetGroup}}
	seed := uint64(0)
	for _, step := range steps {
		for _, crashTarget := range crashTargets {
			for _, scope := range []string{"leader", "group"} {
				seed++
				seed := seed
				t.Run(step.name+"/"+crashTarget.name+" "+scope, func(t *testing.T) {
					t.Parallel()
					c := startMove(t, seed, step)
					if scope == "leader" {
						c.findLeader(crashTarget.group).kill()
					} else {
						forEach(c.groups[crashTarget.group], (*machine).powerOff)
					}
					c.runFor(c.drawDuration(300 * time.Millisecond))
					c.endFaults()
					c.waitUntil("the split", func() bool { return c.findView() != nil && c.findView().Version() > 1 })
					c.waitUntilSettled()
					c.verify()
					require.Len(t, c.operator.listRoutes(0), 2)
					require.Len(t, c.observer.handoffs, 1)
					require.Empty(t, c.clients[1].failures)
				})
			}
		}
	}
}

// A prepared handoff finishes, and operations continue, while the whole catalog is down.
func TestPreparedHandoffFinishesWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	c := startMove(t, 1, step{name: "after prepare", phase: pb.HandoffReport_PREPARED})
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	c.runFor(5 * time.Millisecond)
	c.findLeader(targetGroup).kill()
	c.waitForPhase(pb.HandoffReport_DELETED)
	c.clients[1].execute(newIncrement(movedKey))
	c.verify()
	c.operator.requireOwner(movedKey, targetGroup)
	require.Empty(t, c.clients[1].failures)
}

// Every call of a move from A to B arrives again at each step of the move back, and after it.
func TestLateCallsAreHarmlessAfterMovingBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.loadBulkData(stepKeyCount, 24<<10)
	client := c.newClient()
	client.startWorkers(4, 10*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount))
	// The four moves take under half of this virtual time, most of it in the catalog's pauses between updates.
	const lastCopyDelay = 900 * time.Millisecond
	releaseCount := 0
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.Kind == transport.KindCall && frame.From != "operator" &&
			c.observer.countHandoffs(pb.HandoffReport_DELETED) < 2 {
			for delay := 20 * time.Millisecond; delay < lastCopyDelay; delay += 7 * time.Millisecond {
				if !matchCall(api.ReportGroup.Name)(c, frame) && !matchCall(api.RegisterNode.Name)(c, frame) ||
					delay < 50*time.Millisecond {
					fate.Copies = append(fate.Copies, delay)
				}
			}
		}
		if matchCall(api.ReleaseSpan.Name)(c, frame) {
			releaseCount++
		}
		return fate
	}
	startTime := c.world.Now()
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	for _, group := range []keyspace.GroupID{sourceGroup, targetGroup, sourceGroup} {
		c.operator.commitChange(newMove(movedKey, group))
	}
	c.waitUntil("the last move", func() bool { return c.observer.countHandoffs(pb.HandoffReport_DELETED) == 4 })
	require.Less(t, c.world.Now()-startTime, lastCopyDelay, "the copies must overlap all four moves")
	c.runFor(lastCopyDelay + 100*time.Millisecond)
	c.verify()
	require.GreaterOrEqual(t, releaseCount, 4)
	require.Equal(t, 4, c.observer.countHandoffs(pb.HandoffReport_DELETED))
	c.operator.requireOwner(movedKey, sourceGroup)
	require.Empty(t, client.failures)
}
