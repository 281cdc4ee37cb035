package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	tickInterval = scheduler.RoundInterval
	// maxStartupWait is how long a new leader holds operators' calls for the first reports.
	maxStartupWait      = 700 * time.Millisecond
	startupPollInterval = 5 * time.Millisecond
	maintenanceInterval = 500 * time.Millisecond
)

// leader is one term of the catalog's leader. It proposes commands, and connects the parts that each do one job and own
// that job's state. Callbacks may outlive the term; their proposals are then dropped.
type leader struct {
	*Controller
	replica   *replication.Replica
	view      *catalog.View
	term      uint64
	startedAt time.Duration

	scheduler       *scheduler.Scheduler
	schedulerView   planning.SchedulerView
	lastMaintenance time.Duration
	// pendingProposals holds the keys of the proposeOnce calls that have no outcome yet.
	pendingProposals map[proposalKey]bool

	groups     *groupMonitor
	nodes      *nodeMonitor
	registrar  *registrar
	director   *director
	handoffs   *handoffTracker
	rounds     *schedulerDriver
	timeline   *loadTimeline
	maintainer *maintainer
	recoverer  *recoverer
	operator   *operatorService
}

// proposalKey identifies the subject of a background proposal.
type proposalKey struct {
	purpose string
	group   keyspace.GroupID
	node    string
}

// startTerm tells every group the new term at once, so that its next window is evidence.
func (c *Controller) startTerm(term uint64) {
	l := &leader{
		Controller: c, replica: c.process.GetOpenedReplica(), view: c.View(), term: term,
		startedAt:        c.config.Platform.Monotonic(),
		pendingProposals: map[proposalKey]bool{},
	}
	l.groups = &groupMonitor{leader: l, states: map[keyspace.GroupID]*groupState{}}
	l.nodes = &nodeMonitor{leader: l, states: map[string]nodeState{}}
	l.registrar = &registrar{leader: l}
	l.director = &director{leader: l}
	l.handoffs = &handoffTracker{leader: l, progress: map[keyspace.RouteID]*handoffProgress{}}
	l.rounds = &schedulerDriver{leader: l, commits: planning.NewCommitLimiter()}
	l.timeline = &loadTimeline{leader: l}
	l.maintainer = &maintainer{leader: l, maxHistoryBytes: catalog.RetainedHistoryBytes}
	l.recoverer = newRecoverer(l)
	l.operator = &operatorService{leader: l}
	l.scheduler = scheduler.New(scheduler.DefaultSettings(), term, l.readClock())
	l.schedulerView = planning.SchedulerView{
		Catalog: l.view, CheckHealth: l.handoffs.checkTargetHealth, IsAcquired: l.handoffs.isAcquired,
	}
	c.leader = l
	c.publishRoutes(false)
	l.initializeCatalog()
	l.director.pushChanges()
}

// isLeading reports whether the term has not ended, as far as the replica knows.
func (l *leader) isLeading() bool { return l.leader == l }

func (l *leader) now() time.Duration { return l.config.Platform.Monotonic() }

func (l *leader) readClock() scheduler.Clock {
	return scheduler.Clock{Monotonic: l.now(), Wall: time.UnixMilli(l.replica.Now())}
}

// isInitialized reports whether the command of initializeCatalog has applied. Nothing is decided before then.
func (l *leader) isInitialized() bool {
	return l.view.Settings().GetClusterVersion() >= version.MinCluster && !l.machine.state.HasUnrecordedRecovery(l.term)
}

// initializeCatalog commits the first command of the cluster, the first after a forced recovery, or the step to
// [version.MinCluster]. If the process restarted since init, the options of init are lost and the defaults apply.
func (l *leader) initializeCatalog() {
	if l.machine.state.HasUnrecordedRecovery(l.term) {
		empty := &pb.CatalogCommand_UpdateLiveness{UpdateLiveness: &pb.UpdateLiveness{}}
		l.proposeOnce(proposalKey{purpose: "record the forced recovery"}, &pb.CatalogCommand{Action: empty})
	}
	if l.view.ClusterID() != 0 {
		// Every process that can connect supports this version, so the step waits for none.
		if l.view.Settings().GetClusterVersion() < version.MinCluster {
			step := newSettingsCommand(&pb.SettingsUpdate{ClusterVersion: new(version.MinCluster)})
			l.proposeOnce(proposalKey{purpose: "raise the cluster version"}, step)
		}
		return
	}
	command := l.bootstrap.GetInitialize()
	if command == nil {
		stored := l.process.Directory.Identity()
		command = &pb.InitializeCatalog{
			ClusterId: stored.ClusterID,
			Settings:  &pb.ClusterSettings{ReplacementDelayMs: documents.DefaultReplacementDelay.Milliseconds()},
		}
		for _, member := range stored.Members {
			command.Nodes = append(command.Nodes, &pb.NodeRecord{Name: member.Name, Address: member.Address, Catalog: true})
		}
	}
	command.Settings = newInitialSettings(command.GetSettings())
	if l.term >= statemachine.ForcedTermGap {
		// The force has lost every entry. Only the step to version 3 records a force that precedes the first one.
		command.Settings.ClusterVersion = version.Cluster3 - 1
	}
	l.proposeOnce(proposalKey{purpose: "initialize"}, &pb.CatalogCommand{
		Action: &pb.CatalogCommand_Initialize{Initialize: command},
	})
}

// confirmTerm calls done with nil if a quorum round that starts now confirms the term.
func (l *leader) confirmTerm(done func(error)) {
	if !l.isLeading() {
		done(replication.ErrNotLeader)
		return
	}
	l.replica.ReadBarrier(func(term uint64, err error) {
		if err == nil && (term != l.term || !l.isLeading()) {
			err = replication.ErrNotLeader
		}
		done(err)
	})
}

// propose appends command in this term, or not at all.
func (l *leader) propose(command *pb.CatalogCommand, done resultFunc) {
	command.Term = l.term
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(command)
	if err == nil && !l.isLeading() {
		err = replication.ErrNotLeader
	}
	if err == nil && l.recoverer.isAwaited() && !l.view.IsPermittedDuringRecovery(command) {
		err = catalog.ErrAwaitsRecovery
	}
	if err != nil {
		done(nil, err)
		return
	}
	l.replica.Propose(replication.Proposal{Data: data, Tag: done, Term: l.term})
}

// proposeOnce proposes command unless one with the same key is pending, or a recovery forbids it. The caller repeats
// the call while its cause lasts.
func (l *leader) proposeOnce(key proposalKey, command *pb.CatalogCommand) {
	if l.pendingProposals[key] || l.recoverer.isAwaited() && !l.view.IsPermittedDuringRecovery(command) {
		return
	}
	l.pendingProposals[key] = true
	l.propose(command, func(_ *pb.CommandResult, err error) {
		delete(l.pendingProposals, key)
		if err != nil {
			l.config.Logger.Warn("a catalog command failed", "purpose", key.purpose, "group", key.group, "node", key.node,
				"error", err)
		} else {
			l.config.Logger.Info("catalog changed", "purpose", key.purpose, "group", key.group, "node", key.node)
		}
	})
}

// runAfterGroupReports runs task once every group has reported in this term, or after maxStartupWait.
func (l *leader) runAfterGroupReports(task func()) {
	if l.isLeading() && l.now()-l.startedAt < maxStartupWait {
		for _, record := range l.view.ListGroups() {
			if record.State != pb.GroupRecord_CREATING && l.groups.getGroup(keyspace.GroupID(record.Id)).report == nil {
				l.executor.After(startupPollInterval, func() { l.runAfterGroupReports(task) })
				return
			}
		}
	}
	task()
}

func (l *leader) runRound() {
	l.rounds.runScheduler()
	l.director.reportCatalogGroup()
	l.recoverer.resumeRecovery()
	l.handoffs.updateHandoffs()
	l.timeline.advanceTimeline()
	if l.now()-l.lastMaintenance >= maintenanceInterval {
		l.lastMaintenance = l.now()
		l.maintainer.recordTime()
		l.nodes.updateLiveness()
		l.maintainer.replaceReplicas()
		l.maintainer.fillVacancies()
		l.maintainer.raiseClusterVersion()
		l.maintainer.expireHistory()
		l.maintainer.truncateHistory()
		l.maintainer.moveLeadersIntoZones()
		l.maintainer.balanceLeaders()
		l.director.countHostLeaders()
		l.timeline.recordTotalLoad()
	}
	l.maintainer.drainGroups()
}
