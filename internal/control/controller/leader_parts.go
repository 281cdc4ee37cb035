package controller

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func newLeader(c *Controller, term uint64) *leader {
	l := &leader{controller: c}
	l.catalogTerm = &catalogTerm{
		config:    &c.config,
		executor:  c.executor,
		calls:     c.calls,
		metrics:   c.metrics,
		replica:   c.process.GetOpenedReplica(),
		state:     c.machine.state,
		view:      c.View(),
		term:      term,
		startedAt: c.config.Platform.Monotonic(),
		isLeading: func() bool { return c.leader == l },
	}
	l.createMonitors(c, l.catalogTerm)
	l.createDirectors(c, l.catalogTerm)
	l.createMaintainers(c, l.catalogTerm)
	l.createServices(c, l.catalogTerm)
	return l
}

// createMonitors creates what the term knows of the log, the groups and the nodes.
func (l *leader) createMonitors(c *Controller, t *catalogTerm) {
	l.losses = &lossMonitor{catalogTerm: t, nodesKnownAt: t.now() + timing.MaxHeartbeatAge}
	l.proposer = &proposer{
		catalogTerm: t,
		losses:      l.losses,
		incarnation: c.incarnation,
		pendingKeys: map[proposalKey]bool{},
		commits:     planning.NewCommitLimiter(),
	}
	l.groups = &groupMonitor{catalogTerm: t, states: map[keyspace.GroupID]*groupState{}}
	l.nodes = &nodeMonitor{catalogTerm: t, proposer: l.proposer, groups: l.groups, states: map[string]nodeState{}}
	l.handoffs = &handoffTracker{
		catalogTerm: t,
		losses:      l.losses,
		proposer:    l.proposer,
		groups:      l.groups,
		nodes:       l.nodes,
		progress:    map[keyspace.RouteID]*handoffProgress{},
	}
}

// createDirectors creates the parts that decide on routes and members, and tell the groups and nodes.
func (l *leader) createDirectors(c *Controller, t *catalogTerm) {
	l.scheduler = scheduler.New(scheduler.DefaultSettings(), t.term, t.readClock())
	l.schedulerView = planning.SchedulerView{
		Catalog: t.view, CheckHealth: l.handoffs.checkTargetHealth, IsAcquired: l.handoffs.isAcquired,
	}
	l.timeline = &loadTimeline{catalogTerm: t, scheduler: l.scheduler, disk: c.disk}
	l.rounds = &schedulerDriver{
		catalogTerm:   t,
		losses:        l.losses,
		proposer:      l.proposer,
		timeline:      l.timeline,
		scheduler:     l.scheduler,
		schedulerView: l.schedulerView,
	}
	l.director = &director{
		catalogTerm:   t,
		losses:        l.losses,
		proposer:      l.proposer,
		groups:        l.groups,
		handoffs:      l.handoffs,
		timeline:      l.timeline,
		rounds:        l.rounds,
		scheduler:     l.scheduler,
		schedulerView: l.schedulerView,
		routes:        &c.routes,
		publishRoutes: c.publishRoutes,
		replicaID:     c.process.Directory.Identity().ReplicaID,
	}
	l.recoverer = &recoverer{
		catalogTerm: t,
		losses:      l.losses,
		proposer:    l.proposer,
		groups:      l.groups,
		nodes:       l.nodes,
		progress:    &pb.RecoverClusterResponse{},
	}
	l.versions = &versionRaiser{
		catalogTerm: t,
		proposer:    l.proposer,
		nodes:       l.nodes,
		recoverer:   l.recoverer,
		isStepDue:   &c.isVersionStepDue,
		routes:      &c.routes,
	}
	l.userService = &userService{
		catalogTerm: t,
		losses:      l.losses,
		proposer:    l.proposer,
		nodes:       l.nodes,
		users:       &c.users,
		gateways:    &c.gateways,
	}
	l.registrar = &registrar{
		catalogTerm: t,
		losses:      l.losses,
		proposer:    l.proposer,
		groups:      l.groups,
		nodes:       l.nodes,
		versions:    l.versions,
		userService: l.userService,
	}
}

// createMaintainers creates the parts that propose the background changes which do not follow from load.
func (l *leader) createMaintainers(c *Controller, t *catalogTerm) {
	l.replacer = &replacer{
		catalogTerm: t,
		losses:      l.losses,
		proposer:    l.proposer,
		groups:      l.groups,
		nodes:       l.nodes,
		registrar:   l.registrar,
		problems:    &c.problems,
	}
	l.drainer = &drainer{
		catalogTerm:   t,
		losses:        l.losses,
		proposer:      l.proposer,
		groups:        l.groups,
		scheduler:     l.scheduler,
		schedulerView: l.schedulerView,
	}
	l.balancer = &leaderBalancer{
		catalogTerm: t,
		losses:      l.losses,
		groups:      l.groups,
		nodes:       l.nodes,
		director:    l.director,
	}
	l.timeKeeper = &timeKeeper{catalogTerm: t, groups: l.groups, clock: c.clock}
	l.history = &historyService{catalogTerm: t, proposer: l.proposer, maxHistoryBytes: catalog.RetainedHistoryBytes}
}

// createServices creates the parts that only serve operators.
func (l *leader) createServices(c *Controller, t *catalogTerm) {
	l.settings = &settingsService{catalogTerm: t, versions: l.versions}
	l.routeService = &routeService{
		catalogTerm:   t,
		proposer:      l.proposer,
		groups:        l.groups,
		nodes:         l.nodes,
		timeline:      l.timeline,
		scheduler:     l.scheduler,
		schedulerView: l.schedulerView,
	}
	l.members = &membershipService{
		catalogTerm: t,
		groups:      l.groups,
		nodes:       l.nodes,
		director:    l.director,
		registrar:   l.registrar,
	}
	l.status = &statusService{
		catalogTerm:   t,
		groups:        l.groups,
		nodes:         l.nodes,
		handoffs:      l.handoffs,
		director:      l.director,
		recoverer:     l.recoverer,
		versions:      l.versions,
		userService:   l.userService,
		scheduler:     l.scheduler,
		schedulerView: l.schedulerView,
		problems:      &c.problems,
		clock:         c.clock,
	}
}
