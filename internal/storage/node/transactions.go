package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/resolver"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// resolverClientBytes bounds the memory of the resolver's unanswered operations.
const resolverClientBytes = 16 << 20

// routeReloadInterval bounds the age of the resolver's routes. Redirects correct those of groups that still exist.
const routeReloadInterval = time.Minute

// transactionResolver is the resolver of a replica, and the client through which it reaches other groups.
type transactionResolver struct {
	node     *Node
	store    *store.Store
	executor platform.Executor
	resolver *resolver.Resolver
	// client keeps all routes, because the catalog may be down when a transaction is abandoned.
	client        *dispatch.Engine
	routeTimer    platform.Timer
	routeLoadTime time.Duration
}

func startTransactionResolver(r *replica) *transactionResolver {
	config := r.node.config
	t := &transactionResolver{node: r.node, store: r.store, executor: config.Platform.NewExecutor("resolver")}
	t.client = dispatch.New(dispatch.Config{
		Platform: t.node.config.Platform, Network: t.node.config.Network, Executor: t.executor,
		Endpoints: t.node.process.ListCatalogAddresses(), MaxPendingBytes: resolverClientBytes,
	})
	t.routeLoadTime = config.Platform.Monotonic()
	t.executor.Submit(t.loadRoutes)
	t.resolver = resolver.Start(resolver.Config{
		Platform: config.Platform, Executor: t.executor, Logger: config.Logger.With("group", r.group),
		IsLeader:    func() bool { return r.leadership.Load().IsLeader && !r.IsForced() },
		ListBacklog: r.store.ListBacklog, Submit: t.submit,
		GetClusterTime: r.node.clock.Now,
		CountShed:      func() uint64 { return t.client.Counters().Shed },
	})
	return t
}

// loadRoutes continues to read the route table, or starts again if that is due.
func (t *transactionResolver) loadRoutes() {
	t.routeTimer = t.executor.After(timing.ResolveDelay, t.loadRoutes)
	now := t.node.config.Platform.Monotonic()
	if now-t.routeLoadTime >= routeReloadInterval {
		t.routeLoadTime = now
		t.client.ReloadRoutes()
	}
	if isLoaded := t.client.LoadRoutes(); !isLoaded {
		t.client.SetCatalogAddresses(t.node.process.ListCatalogAddresses())
	}
}

func (t *transactionResolver) submit(
	operation *wire.Operation, deadline time.Duration, done func(*wire.Result, error),
) {
	t.client.Stamps().Observe(t.store.Stamp()) // A finish must exceed the stamp of the replica's commit record.
	callback := func(_ uint64, result *wire.Result, err error) { done(result, err) }
	if err := t.client.Submit(operation, deadline, callback, 0); err != nil {
		t.executor.Submit(func() { done(nil, err) })
	}
}

func (t *transactionResolver) close() {
	t.executor.Submit(func() {
		t.resolver.Close()
		t.routeTimer.Stop()
		t.client.Close(t.executor.Close)
	})
}

// GetTransactionStats returns the replica's applied transaction state, or zeros if the node has no replica.
func (n *Node) GetTransactionStats() store.TransactionStats {
	if r := n.process.GetOpenedReplica(); r != nil {
		return r.store.GetTransactionStats()
	}
	return store.TransactionStats{}
}

func (r *replica) collectTransactions(out metricWriter, lockWaitCount uint64) {
	stats := r.store.GetTransactionStats()
	out.writeGauge("intents", "Locks that two-phase commits hold on keys.", float64(stats.IntentCount))
	out.writeGauge("intent_bytes", "Size of the intents.", float64(stats.IntentBytes))
	out.writeGauge("commit_records", "Committed transactions that may still have intents.", float64(stats.CommitCount))
	out.writeGauge("abandoned_transactions", "Intents and commit records that are older than half a second.",
		float64(r.resolver.resolver.CountAbandoned()))
	out.writeCounter("lock_waits_total", "Operations that waited for the lock of a transaction.", lockWaitCount)
	for _, status := range [...]wire.Status{
		wire.StatusOK, wire.StatusConditionFailed, wire.StatusOutOfBounds, wire.StatusOverflow, wire.StatusNotInteger,
		wire.StatusValueTooLarge, wire.StatusNotOwned, wire.StatusConflict, wire.StatusAborted, wire.StatusOverloaded,
	} {
		out.writeCounter("transaction_commits_total", "Commit operations that were applied, by their result.",
			stats.Commits[status], "status", status.String())
		out.writeCounter("transaction_prepares_total", "Prepare operations that were applied, by their result.",
			stats.Prepares[status], "status", status.String())
	}
	out.writeCounter("transaction_loans_total", "Prepares that have shared a hot key.", stats.LentPrepareCount)
	const resolveHelp = "Questions about abandoned transactions that were answered."
	out.writeCounter("transaction_resolves_total", resolveHelp, stats.ResolvedCommitCount, "outcome", "committed")
	out.writeCounter("transaction_resolves_total", resolveHelp, stats.ResolvedAbortCount, "outcome", "aborted")
}
