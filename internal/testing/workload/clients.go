package workload

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// bulkTimeout is the deadline of each operation outside the timed run.
	bulkTimeout          = time.Minute
	maxBulkInFlightCount = 2048
	maxBulkInFlightBytes = 4 << 20
)

// clientPool is a set of independent clients, spread over serial executors.
type clientPool struct {
	platform platform.Platform
	threads  []*thread
	// stageTimes receives the sampled operations of all clients.
	stageTimes stages.Recorder
}

// thread is one executor with the clients that run on it.
type thread struct {
	executor platform.Executor
	engines  []dispatch.Submitter
	// coordinators has one for each engine.
	coordinators []*coordinator.Coordinator
}

func newClientPool(target Target, threadCount, clientCount int) *clientPool {
	pool := &clientPool{platform: platform.New()}
	for range threadCount {
		pool.threads = append(pool.threads, &thread{executor: pool.platform.NewExecutor("workload")})
	}
	for client := range clientCount {
		owner := pool.threads[client%threadCount]
		engine := target.newClient(pool, owner.executor, client)
		owner.engines = append(owner.engines, engine)
		owner.coordinators = append(owner.coordinators,
			coordinator.New(coordinator.Config{Platform: pool.platform, Executor: owner.executor, Submitter: engine}))
	}
	return pool
}

// newClient returns a client on executor, or on one of its own if that is nil. index selects its gateway.
func (t Target) newClient(pool *clientPool, executor platform.Executor, index int) watch.Engine {
	if t.Gateway == NoGateway {
		return dispatch.New(dispatch.Config{
			Platform: pool.platform, Network: t.Network, Endpoints: t.Endpoints, Executor: executor, Stages: &pool.stageTimes,
		})
	}
	gateways := strings.Split(t.Gateway, ",")
	config := relay.ClientConfig{
		Platform: pool.platform, Gateway: gateways[index%len(gateways)], Executor: executor, Stages: &pool.stageTimes,
	}
	if t.Gateway == "" {
		config.Endpoints = t.Endpoints
	}
	config.SetNetwork(t.Network)
	return relay.NewClient(config)
}

func usesGateway(engine dispatch.Submitter) bool {
	client, isRelayClient := engine.(*relay.Client)
	return isRelayClient && !client.IsDirect()
}

// countGatewayClients returns the number of clients that use a gateway now.
func (p *clientPool) countGatewayClients() (count int) {
	for _, thread := range p.threads {
		for _, engine := range thread.engines {
			if usesGateway(engine) {
				count++
			}
		}
	}
	return count
}

func (p *clientPool) close() {
	var closed sync.WaitGroup
	for _, thread := range p.threads {
		for index, engine := range thread.engines {
			closed.Add(1)
			thread.coordinators[index].Close(func() { engine.Close(closed.Done) })
		}
	}
	closed.Wait()
	for _, thread := range p.threads {
		thread.executor.Close()
	}
}

func (p *clientPool) countRedirects() (count uint64) {
	for _, thread := range p.threads {
		for _, engine := range thread.engines {
			count += engine.Counters().Redirects
		}
	}
	return count
}

// bulkJob is a numbered list of operations that run in a closed loop. Both functions run on several
// threads at once.
type bulkJob struct {
	count int64
	// valueSize is the largest size of a value that is written or read.
	valueSize int
	// build sets operation, whose Key and Value are empty buffers that it may append to.
	build func(index int64, operation *wire.Operation)
	// handle may be nil.
	handle func(index int64, result *wire.Result)
	next   atomic.Int64
}

// runBulk runs job on the first client of each thread, and stops at the first failure.
func (p *clientPool) runBulk(ctx context.Context, job *bulkJob) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, thread := range p.threads {
		group.Go(func() error { return p.runBulkOn(ctx, thread, thread.engines[0], job) })
	}
	return group.Wait()
}

func (p *clientPool) runBulkOn(ctx context.Context, thread *thread, engine dispatch.Submitter, job *bulkJob) error {
	worker := &bulkWorker{ctx: ctx, job: job, platform: p.platform, engine: engine, done: make(chan error, 1)}
	worker.callback = worker.handleOutcome
	thread.executor.Submit(worker.submitOperations)
	select {
	case err := <-worker.done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// bulkWorker belongs to its engine's executor.
type bulkWorker struct {
	ctx           context.Context
	job           *bulkJob
	platform      platform.Platform
	engine        dispatch.Submitter
	callback      dispatch.Callback
	operation     wire.Operation
	inFlightCount int
	isFinished    bool
	done          chan error
}

func (w *bulkWorker) finish(err error) {
	if !w.isFinished {
		w.isFinished = true
		w.done <- err
	}
}

func (w *bulkWorker) submitOperations() {
	inFlightLimit := min(maxBulkInFlightCount, maxBulkInFlightBytes/(w.job.valueSize+1)+1)
	if w.inFlightCount > inFlightLimit*3/4 {
		return
	}
	deadline := w.platform.Monotonic() + bulkTimeout
	for w.inFlightCount < inFlightLimit && !w.isFinished && w.job.next.Load() < w.job.count && w.ctx.Err() == nil {
		index := w.job.next.Add(1) - 1
		if index >= w.job.count {
			break
		}
		w.operation = wire.Operation{Key: w.operation.Key[:0], Value: w.operation.Value[:0]}
		w.job.build(index, &w.operation)
		if err := w.engine.Submit(&w.operation, deadline, w.callback, uint64(index)); err != nil {
			w.finish(err)
		}
		w.inFlightCount++
	}
	if w.inFlightCount == 0 {
		w.finish(context.Cause(w.ctx))
	}
}

func (w *bulkWorker) handleOutcome(token uint64, result *wire.Result, err error) {
	w.inFlightCount--
	switch {
	case w.isFinished || w.ctx.Err() != nil:
	case err != nil:
		w.finish(err)
	case result.Status != wire.StatusOK:
		w.finish(fmt.Errorf("operation %d ended with status %s", token, result.Status))
	case w.job.handle != nil:
		w.job.handle(int64(token), result)
	}
	w.submitOperations()
}

// scanSpan calls visit with each record of span, in order.
func (p *clientPool) scanSpan(ctx context.Context, span keyspace.Span, visit func(*wire.Record)) error {
	for start := bytes.Clone(span.Start); ; {
		var pageErr error
		err := p.runBulk(ctx, &bulkJob{
			count: 1,
			build: func(_ int64, operation *wire.Operation) {
				operation.Opcode = wire.OpScan
				operation.Key = append(operation.Key, start...)
				operation.Value = append(operation.Value, span.End...)
				operation.Limit = wire.MaxScanLimit
			},
			handle: func(_ int64, result *wire.Result) {
				var resumeKey []byte
				resumeKey, pageErr = dispatch.VisitScanPage(result.Value, visit)
				start = append(start[:0], resumeKey...)
			},
		})
		if err != nil {
			return err
		}
		if pageErr != nil || len(start) == 0 || !span.Contains(start) {
			return pageErr
		}
	}
}

// warmUp makes every client read keys, so that it has their routes and connections.
func (p *clientPool) warmUp(ctx context.Context, keys [][]byte) error {
	const concurrentClients = 64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentClients)
	build := func(index int64, operation *wire.Operation) {
		operation.Opcode = wire.OpGet
		operation.Flags = wire.FlagOmitValues
		operation.Key = append(operation.Key, keys[index]...)
	}
	for _, thread := range p.threads {
		for _, engine := range thread.engines {
			group.Go(func() error {
				err := p.runBulkOn(ctx, thread, engine, &bulkJob{count: int64(min(len(keys), 1)), build: build})
				if err != nil || usesGateway(engine) { // Then it has only that connection to set up.
					return err
				}
				return p.runBulkOn(ctx, thread, engine, &bulkJob{count: int64(len(keys)), build: build})
			})
		}
	}
	return group.Wait()
}

// sleep waits for duration, and returns an error if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
