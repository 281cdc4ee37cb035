package node

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const (
	reportTimeout = time.Second
	// directiveTransferTimeout replaces reportTimeout while a reply is arriving. The largest frame takes 5.4 s at
	// 100 Mbit/s, and the source and the target of a handoff share the catalog's link.
	// After a slow report, a directiveFetcher gets the large directives.
	directiveTransferTimeout = 15 * time.Second
	// maxReportInterval is the longest time between a leader's reports, with or without windows.
	maxReportInterval = timing.ColdWindow + sampler.TickInterval
	// maxQueuedWindows holds the windows of two surges.
	maxQueuedWindows = 64
	// timeAdvanceInterval is how often a leader checks whether expired keys need a log entry.
	timeAdvanceInterval = 2 * time.Second
)

// reporter sends a leader's reports to the catalog and obeys the directives. It has its own
// executor and connection, so client traffic never delays it.
type reporter struct {
	replica  *replica
	platform platform.Platform
	sampler  *sampler.Sampler
	client   *rpc.Client
	catalog  *rpc.Group
	fetcher  *directiveFetcher
	// capacityBits and oldestHandoffAge are copies for the metrics.
	capacityBits     atomic.Uint64
	oldestHandoffAge atomic.Int64
	// utilizationBits is a copy for the handoffs.
	utilizationBits atomic.Uint64

	// executor owns the fields below.
	executor platform.Executor
	fence    sampler.Fence
	// requestedTick is the pending tick that the sampler has asked for, or nil.
	requestedTick platform.Timer
	lastTick      time.Duration
	shedding      sheddingMonitor
	// sampledState is the ownership state whose routes the sampler has.
	sampledState *ownership.State
	// handoffStarts holds the time at which each unfinished handoff was first seen.
	handoffStarts map[keyspace.RouteID]time.Duration
	exportSizes   exportSizes
	// windows are confirmed and unsent, oldest first.
	windows                []*pb.LoadWindow
	isSending, isRequested bool
	lastReport             time.Duration
	membershipVersion      uint64
	// needsSmallDirectives is [pb.GroupReport.NeedsSmallDirectives].
	needsSmallDirectives bool
	// incarnation is that of the last directive. membershipVersion and the scheduler's term belong to it.
	incarnation uint64
}

func newReporter(r *replica, catalogAddresses []string) *reporter {
	config := r.node.config
	p := &reporter{replica: r, platform: config.Platform, executor: config.Platform.NewExecutor("report")}
	p.client = rpc.NewClient(config.Platform, config.Network, p.executor)
	p.catalog = rpc.NewGroup(p.client, catalogAddresses, lifecycle.CatalogAttemptTimeout)
	p.catalog.SetTransferTimeout(directiveTransferTimeout)
	p.fetcher = &directiveFetcher{reporter: p, client: rpc.NewClient(config.Platform, config.Network, p.executor)}
	// A size that cannot be measured only delays a split by size; the store reports its own failures.
	p.sampler = sampler.New(sampler.Config{
		Group: r.group, Seed: config.Platform.Random(), CoreCount: config.Platform.CoreCount(),
		CapacityLimit:    float64(config.CapacityLimit),
		MachineCoreCount: config.Platform.MachineCoreCount(), RequestTick: p.requestTick,
		CPUQuota:         config.Platform.CPUQuota(),
		SampleCores:      config.Platform.SampleCores,
		CountStorageWork: func() (uint64, uint64) { return r.store.CountWork() },
		MeasureDisk:      func() (uint64, float64) { return r.store.MeasureDisk() },
		UsesNetworkLink:  !security.IsLoopbackAddress(config.AdvertiseAddress),
		MeasureRoute: func(span keyspace.Span) uint64 {
			size, _ := r.store.EstimateSize(span)
			return size
		},
		FindMiddleKey: func(span keyspace.Span) []byte {
			key, _ := r.store.FindMidpoint(span)
			return key
		},
	})
	return p
}

func (p *reporter) start() {
	platform.Repeat(p.executor, sampler.TickInterval, p.tick)
	platform.Repeat(p.executor, timeAdvanceInterval, func() {
		if r := p.replica; p.isLeader() && r.store.NeedsEntry(r.log.Now()) {
			r.log.Propose(replication.Proposal{})
		}
	})
}

func (p *reporter) close() {
	p.executor.Close()
	p.client.Close()
	p.fetcher.client.Close()
}

func (p *reporter) isLeader() bool { return p.fence.GroupTerm != 0 }

// setLeadership may be called from any executor.
func (p *reporter) setLeadership(leadership replication.Leadership) {
	var term uint64
	if leadership.IsLeader {
		term = leadership.Term
	}
	p.executor.Submit(func() {
		if term != p.fence.GroupTerm {
			p.updateRoutes()
			p.fence.GroupTerm = term
			p.windows = nil
			p.isRequested = true
			p.sampler.SetFence(p.fence, p.platform.Monotonic())
			p.sendReport()
		}
	})
}

// requestReport may be called from any executor.
func (p *reporter) requestReport() {
	p.executor.Submit(func() {
		p.isRequested = true
		p.sendReport()
	})
}

// requestTick may be called from any executor.
func (p *reporter) requestTick() {
	p.executor.Submit(func() {
		if p.requestedTick == nil {
			p.requestedTick = p.executor.After(max(0, p.lastTick+sampler.SurgeWindow-p.platform.Monotonic()), p.tick)
		}
	})
}

func (p *reporter) tick() {
	if p.requestedTick != nil {
		p.requestedTick.Stop()
		p.requestedTick = nil
	}
	p.updateRoutes()
	now := p.platform.Monotonic()
	p.lastTick = now
	p.shedding.update(p.replica.data.GetStats(), p.replica.node.pacer)
	window := p.sampler.Tick(now)
	p.capacityBits.Store(math.Float64bits(p.sampler.Capacity()))
	p.utilizationBits.Store(math.Float64bits(p.sampler.GetUtilization()))
	oldestStart := now
	for _, start := range p.handoffStarts {
		oldestStart = min(oldestStart, start)
	}
	p.oldestHandoffAge.Store(int64(now - oldestStart))
	if window != nil {
		p.replica.log.ConfirmTerm(func(term uint64, err error) {
			if err == nil && term == window.GetGroupTerm() {
				p.executor.Submit(func() { p.queueWindow(window) })
			}
		})
	} else if now-p.lastReport >= maxReportInterval || p.fence.SchedulerTerm == 0 {
		p.isRequested = true
		p.sendReport()
	}
}

// updateRoutes gives the sampler the routes that the group serves.
func (p *reporter) updateRoutes() {
	state := p.replica.store.Ownership()
	if state == p.sampledState {
		return
	}
	var routes []keyspace.Route
	handoffStarts := map[keyspace.RouteID]time.Duration{}
	for _, spanState := range state.SpanStates() {
		if spanState.IsAcquired() {
			route := spanState.Route
			route.SourceGroup = cmp.Or(spanState.Origin.SourceGroup, route.SourceGroup) // It marks an import.
			routes = append(routes, route)
		}
		if spanState.Phase != ownership.Absent && spanState.IsMoving() {
			start, isKnown := p.handoffStarts[spanState.ID]
			if !isKnown {
				start = p.platform.Monotonic()
			}
			handoffStarts[spanState.ID] = start
		}
	}
	p.sampledState = state
	p.handoffStarts = handoffStarts
	p.sampler.SetRoutes(keyspace.NewTable(routes...))
}

func (p *reporter) queueWindow(window *pb.LoadWindow) {
	if window.GetGroupTerm() != p.fence.GroupTerm {
		return
	}
	if len(p.windows) == maxQueuedWindows {
		p.windows = slices.Delete(p.windows, 0, 1)
	}
	p.windows = append(p.windows, window)
	p.isRequested = true
	p.sendReport()
}

// sendReport sends the requested report, unless one is in flight: windows must arrive in order.
func (p *reporter) sendReport() {
	if !p.isRequested || p.isSending || !p.isLeader() {
		return
	}
	r := p.replica
	status := p.replica.log.Status()
	report := &pb.GroupReport{
		Group: uint32(r.group), GroupTerm: p.fence.GroupTerm, LeaderReplicaId: r.id, Windows: p.windows,
		Replicas: serverconfig.NewReplicaReports(status), RemovedReplicaIds: status.RemovedIDs, Forced: status.Forced,
		NeedsFormerMembers: status.NeedsFormerMembers,
	}
	report.MaxLatencyNanos = r.node.metrics.maxLatency.takeNanos()
	report.LogTimeMs = r.store.LogTime()
	report.RetainsEvents = len(r.store.Settings().Feeds) > 0 && r.store.GetFeedStats().HasRetainedTenure
	report.Stamp = uint64(r.store.Stamp())
	report.SettingsRevision = r.store.Settings().Revision
	state := r.store.Ownership()
	report.Incarnation = state.Incarnation()
	report.AwaitsPlan = state.AwaitsPlan(report.GroupTerm)
	report.NeedsRecovery = state.IsForced(report.GroupTerm)
	report.NeedsSmallDirectives = p.needsSmallDirectives
	r.handoff.FillReport(report)
	p.exportSizes.fillReports(report.Handoffs, r.store.EstimateSize)
	p.windows = nil
	p.isRequested = false
	p.isSending = true
	p.lastReport = p.platform.Monotonic()
	handleReply := func(directive *pb.GroupDirective, err error) {
		p.isSending = false
		isSlow := p.platform.Monotonic()-p.lastReport > reportTimeout
		p.needsSmallDirectives = err != nil || isSlow || directive.GetOmitsRoutes()
		if err == nil {
			p.applyDirective(directive)
		} else {
			r.node.config.Logger.Debug("report failed", "error", err)
		}
		p.sendReport()
	}
	rpc.CallGroupHedged(p.catalog, api.ReportGroup, report, reportTimeout, handleReply)
}

// applyDirective obeys a directive, which may be late or repeated. A group that awaits a plan takes no routes.
func (p *reporter) applyDirective(directive *pb.GroupDirective) {
	r := p.replica
	state := r.store.Ownership()
	if directive.GetIncarnation() < state.Incarnation() {
		return
	}
	if directive.GetIncarnation() != p.incarnation {
		p.incarnation = directive.GetIncarnation()
		p.membershipVersion = 0
		p.fence.SchedulerTerm = 0
	}
	switch {
	case state.AwaitsPlan(max(p.fence.GroupTerm, r.getTerm())):
	case directive.GetOmitsRoutes():
		r.runAfterSettings(directive.GetSettings(), func() {})
		p.fetcher.fetchDirective(directive)
	default:
		r.runAfterSettings(directive.GetSettings(), func() { r.handoff.HandleDirective(directive) })
	}
	r.feeds.ObserveClusterStamp(wire.Stamp(directive.GetHighestStamp()))
	p.sampler.SetHostLeaderCount(int(directive.GetHostLeaderCount()))
	p.sampler.SetFloodSampleFactor(int(directive.GetFloodSampleFactor()))
	term := directive.GetSchedulerTerm()
	nonce := directive.GetSchedulerNonce()
	if term > p.fence.SchedulerTerm || term == p.fence.SchedulerTerm && nonce > p.fence.Nonce {
		// A new catalog leader knows nothing about the group until it has a report.
		if term > p.fence.SchedulerTerm {
			p.isRequested = true
			p.executor.After(sampler.FirstWindow, p.requestTick)
		}
		p.fence.SchedulerTerm = term
		p.fence.Nonce = nonce
		p.sampler.SetFence(p.fence, p.platform.Monotonic())
		if address := directive.GetCatalogLeaderAddress(); address != "" {
			p.catalog.Prefer(address)
		}
		p.sendReport()
	}
	// A forced group regains its voters until its Seal, because it may have to wait long for another group.
	if !state.IsSealed() && len(directive.GetMembers()) > 0 && directive.GetMembershipVersion() >= p.membershipVersion {
		p.membershipVersion = directive.GetMembershipVersion()
		r.log.SetDesiredMembers(directive.GetMembers())
	}
	if preferred := directive.GetPreferredLeader(); preferred != 0 && preferred != r.id &&
		directive.GetGroupTerm() == p.fence.GroupTerm {
		r.log.TransferLeadership(preferred)
	}
}
