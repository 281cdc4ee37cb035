// Package controller is the catalog process: a replica of the catalog group that, while it leads,
// registers nodes, directs storage groups, runs the scheduler and answers operators.
//
// Everything but route lookups and checkpoint writes runs on one serial executor, which also applies
// the log. What a leader learns from reports lives in a [leader] value that ends with its term, so no
// decision uses evidence of another term. Storage groups keep serving while the catalog is down.
package controller

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Controller is a running catalog process.
type Controller struct {
	config  serverconfig.Config
	process *lifecycle.Process[replication.Replica]
	// executor is that of process. It owns every field that is not atomic.
	executor platform.Executor
	// lookups serves clients, so that their number cannot delay the scheduler.
	lookups platform.Executor
	disk    platform.Executor
	calls   *rpc.Client
	metrics *metrics
	clock   *clusterclock.Clock

	incarnation uint64
	// lastImportEpoch is the last epoch that this process has issued to an import.
	lastImportEpoch uint64
	// bootstrap is set if this incarnation created the catalog group.
	bootstrap *pb.CatalogBootstrap
	// callerAddress is the address of the last catalog member that has looked for its peers here.
	callerAddress string
	// machine is nil unless the node has an open replica.
	machine *stateMachine
	// leader is nil unless the replica leads.
	leader   *leader
	routes   atomic.Pointer[routeSnapshot]
	gateways gatewayDirectory
	// isVersionStepDue is [pb.GatewayList.IsVersionStepDue].
	isVersionStepDue atomic.Bool
	users            userMonitor
	problems         placementProblems
}

// Start opens the directory and listens. A node without a replica waits until it is initialized, or
// until another catalog node names it as a member.
func Start(config serverconfig.Config) (*Controller, error) {
	// The catalog's entries are small.
	limits := &config.LogLimits
	limits.SegmentBytes = cmp.Or(limits.SegmentBytes, 2<<20)
	limits.CheckpointBytes = cmp.Or(limits.CheckpointBytes, 8<<20)
	limits.RetainedBytes = cmp.Or(limits.RetainedBytes, 4<<20)
	err := config.ApplyDefaults()
	if err != nil {
		return nil, err
	}
	c := &Controller{config: config, incarnation: config.Platform.Random() | 1}
	c.clock = newClock(config)
	c.metrics = newMetrics(config.Registerer, c.getCommitIndex)
	if err := catalog.CheckNode(config.NewNodeRecord(identity.KindCatalog)); err != nil {
		return nil, err
	}
	c.process, err = lifecycle.Open(config, lifecycle.Role[replication.Replica]{
		Kind: identity.KindCatalog, StateDirectory: stateDirectory, Clock: c.clock,
		OpenReplica: c.openReplica, StartReplica: c.startReplica, StopReplica: c.stopReplica,
		GetLog: func(replica *replication.Replica) *replication.Replica { return replica },
	})
	if err != nil {
		return nil, err
	}
	c.executor = c.process.Executor
	c.calls = c.process.Client
	c.disk = config.Platform.NewExecutor("checkpoint")
	c.lookups = config.Platform.NewPool("lookup", max(config.Platform.CoreCount()/4, 1))
	if err := c.process.Start(); err != nil {
		c.closeExecutors()
		return nil, err
	}
	c.executor.Submit(func() {
		c.registerMethods(c.process.Server)
		c.discoverPeers()
		platform.Repeat(c.executor, lifecycle.WaitingInterval, c.discoverPeers)
		platform.Repeat(c.executor, tickInterval, c.tick)
	})
	return c, nil
}

// Ready reports whether the node's replica has recovered and knows a leader, or the node is a
// registered spare.
func (c *Controller) Ready() bool { return c.process.Ready() }

// DescribeWait says why the node is not ready.
func (c *Controller) DescribeWait() string { return c.process.DescribeWait() }

// IsLeader reports whether the node leads the catalog, as far as it knows.
func (c *Controller) IsLeader() bool {
	replica := c.process.GetOpenedReplica()
	return replica != nil && replica.Status().IsLeader
}

// View returns the applied state, or nil without a replica. Only a single-threaded simulation may
// call it, between tasks.
func (c *Controller) View() *catalog.View {
	if c.machine == nil {
		return nil
	}
	return &c.machine.state.View
}

// Shutdown hands over leadership, closes the directory and calls done. Call it once.
func (c *Controller) Shutdown(done func()) {
	c.process.Shutdown(func() {
		c.closeExecutors()
		done()
	})
}

func (c *Controller) closeExecutors() {
	c.lookups.Close()
	c.disk.Close()
}

func (c *Controller) registerMethods(server *rpc.Server) {
	rpc.HandleWithLogin(server, api.LookupRoutes, c.lookups, c.lookupRoutes)
	rpc.HandleWithLogin(server, api.LocateFeed, c.lookups, c.locateFeed)
	rpc.Handle(server, api.ExchangeClock, c.lookups, c.exchangeClock)
	c.registerGatewayMethods(server)
	rpc.Handle(server, api.DescribeProcess, c.executor, c.describeProcess)
	rpc.Handle(server, api.BootstrapCatalog, c.executor, c.bootstrapCatalog)
	rpc.Handle(server, api.AcceptClock, c.executor, c.acceptClock)
	c.registerLeaderMethods(server)
}

func (c *Controller) tick() {
	if c.leader != nil && c.leader.isInitialized() {
		c.leader.runRound()
	} else if c.leader != nil {
		c.leader.initializeCatalog()
	}
	c.updateMetrics()
}

// observer receives the replica's events.
type observer struct{ *Controller }

func (o observer) HandleLeadership(leadership replication.Leadership) {
	if o.leader != nil && (!leadership.IsLeader || leadership.Term != o.leader.term) {
		o.config.Logger.Info("catalog term ended", "term", o.leader.term)
		o.leader.rounds.logUncommittedSkips()
		o.leader = nil
	}
	if leadership.LeaderAddress != "" {
		o.process.Catalog.Prefer(leadership.LeaderAddress)
	}
	if leadership.IsLeader && o.leader == nil {
		o.config.Logger.Info("leading the catalog", "term", leadership.Term, "version", o.View().Version())
		o.startTerm(leadership.Term)
	}
	if leadership.LeaderID != 0 {
		o.process.Server.RepeatForwardedCalls()
	}
}

func (o observer) HandleFailure(err error) {
	o.leader = nil
	o.routes.Store(nil)
	o.process.HandleFailure(o.process.GetOpenedReplica(), err)
}

// resultFunc receives the outcome of a proposed command. It is the proposal's tag.
type resultFunc func(*pb.CommandResult, error)

// Fail implements [statemachine.Tag].
func (f resultFunc) Fail(err error) { f(nil, err) }

// applyCommand applies one entry that has data.
func (c *Controller) applyCommand(entry statemachine.Entry) error {
	command := &pb.CatalogCommand{}
	if err := proto.Unmarshal(entry.Data, command); err != nil || command.Action == nil {
		return errors.Join(fmt.Errorf("entry %d holds a catalog command that this build does not know; upgrade it",
			entry.Index), err)
	}
	lastSequence := c.View().LastDecisionSequence()
	result, err := c.machine.state.Apply(command, entry.Term, entry.Time)
	c.publishRoutes(command.GetChangeRoutes() == nil && command.GetUpdateHandoffs() == nil)
	if c.leader != nil {
		c.leader.director.pushChanges()
		c.recordDecisions(lastSequence)
	}
	if done, ok := entry.Tag.(resultFunc); ok {
		done(result, err)
	}
	return nil
}
