package dispatch

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// isolationMonitor detects that this process is cut off from the cluster: every replica of a group is silent, and so
// are the other groups and the catalog. The outage of a group alone must not make clients leave their gateways.
type isolationMonitor struct {
	isEnabled, isIsolated atomic.Bool
	// responseTime is when any replica or catalog node last answered.
	responseTime time.Duration
	// isChecking is set while the catalog's nodes are asked.
	isChecking bool
}

// DetectIsolation makes [Engine.IsIsolated] work. It costs some lookups while a whole group is silent.
func (e *Engine) DetectIsolation() { e.isolation.isEnabled.Store(true) }

// IsIsolated reports whether no node of the cluster answers this engine.
func (e *Engine) IsIsolated() bool { return e.isolation.isIsolated.Load() }

func (m *isolationMonitor) recordResponse(now time.Duration) {
	m.responseTime = now
	if m.isIsolated.Load() {
		m.isIsolated.Store(false)
	}
}

// checkIsolation asks the catalog's nodes if all replicas of g are silent.
func (e *Engine) checkIsolation(g *group) {
	m := &e.isolation
	if !m.isEnabled.Load() || m.isChecking || e.now-m.responseTime < timing.MinProbeDelay {
		return
	}
	hasAnswered := func(p *peer) bool {
		isUnusedDetour := p.isDetour() && p != g.leader // It may await no response.
		return !isUnusedDetour && !p.isUnresponsive(e.now, timing.MinProbeDelay/2)
	}
	if len(g.peers) >= max(len(g.addresses), 1) && !slices.ContainsFunc(g.peers, hasAnswered) {
		e.probeCatalog(timing.MinProbeDelay + g.getProbeDelay())
	}
}

// probeCatalog repeats itself until any node answers, because an isolated gateway soon has no calls.
func (e *Engine) probeCatalog(timeout time.Duration) {
	m := &e.isolation
	m.isChecking = true
	startTime := e.now
	for _, address := range e.GetCatalogAddresses() {
		rpc.Call(e.resolver.client, address, api.LookupRoutes, &pb.LookupRoutesRequest{Limit: 1}, timing.ConnectionTimeout,
			func(_ *pb.LookupRoutesResponse, err error) {
				if err == nil {
					m.recordResponse(e.platform.Monotonic())
				}
			})
	}
	e.executor.After(timeout, func() {
		e.runTask(func() {
			m.isChecking = false
			if m.responseTime < startTime {
				m.isIsolated.Store(true)
				e.probeCatalog(timing.MaxProbeDelay)
			}
		})
	})
}
