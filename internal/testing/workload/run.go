// Package workload plays scenarios against a real cluster.
//
// Arrivals are open loop, and latency counts from the scheduled start, so neither a slow cluster nor
// a slow generator can hide a delay. The generator reports its own lag. It allocates nothing per
// successful operation. Whatever a run changes besides data and routes (faults, feeds, the scheduler's
// switch) is undone before it returns, also when its context ends.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// MaxClients is the largest number of clients of one process.
const MaxClients = 20_000

const (
	// The default number of threads gives each at most this rate, and this many clients.
	ratePerThread    = 80_000
	clientsPerThread = 100
	// bytesPerOperation of a value cost a thread as much as one more operation. It is also about the
	// memory of a waiting operation.
	bytesPerOperation = 1 << 10
	maxBallastSize    = 1 << 30
)

// The purposes of random sources other than the generators'.
const (
	purposeSample = math.MaxUint64 - iota<<16
	purposeFaults
	purposeRouteChanges
)

// NoGateway is the [Target.Gateway] of clients that always reach the groups directly.
const NoGateway = "none"

// Target is a cluster.
type Target struct {
	Endpoints []string
	Network   *transport.TCP
	// Gateway is a list of relay addresses, separated by commas, or NoGateway. Each client uses only one of them. If it
	// is empty, each client chooses its path as the Go client does.
	Gateway string
	// RedisAddresses are the gateways of the Redis clients. If it is empty, they use all gateways of Local.
	RedisAddresses []string
	// CredentialsFile lies beside the authority and the password for RedisAddresses. It is empty if security is off.
	CredentialsFile string
	// Local is nil unless the cluster's processes run on this machine. Faults need it.
	Local *localcluster.Cluster
}

func (t Target) newAdminClient(progress func(string)) *admin.Client {
	return admin.New(admin.Config{Endpoints: t.Endpoints, Network: t.Network, Progress: progress})
}

// Options configure [Run]. The zero value is valid.
type Options struct {
	// Clients is the number of independent clients. The default is one for each thread.
	Clients int
	// Threads is the number of generator threads. The default follows the peak rate.
	Threads int
	Check   bool
	// SkipSetUp is for a cluster on which [SetUp] has run. A Shard implies it.
	SkipSetUp bool
	Shard     Shard
	// StartAt, if set, is when the clock starts.
	StartAt time.Time
	// BeforeStart, if set, runs once the clients are connected and the check has read the initial values.
	BeforeStart func(context.Context) error
	// AtStart, if set, is called when the clock starts. It must not block.
	AtStart func()
	// Progress receives lines for people, one call at a time.
	Progress func(line string)

	// handleSecond receives each second's results as soon as they are complete.
	handleSecond     func([]result.Second)
	recordsWriteGaps bool
}

// Shard says that this process plays one of Count equal parts of every stream. The shard with Index
// 0 also observes the catalog and injects the faults. The zero value is the whole scenario.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// run is one playing of a scenario.
type run struct {
	scenario *scenario.Scenario
	target   Target
	options  Options
	admin    *admin.Client
	pool     *clientPool
	// redisClients holds, by stream index, a client of each gateway.
	redisClients [][]*redis.Client
	observer     *observer // Nil except in shard 0.
	verifier     *verifier // Nil unless the run is checked.
	report       *checker.Report
	// orderTag has orderTagBits random bits.
	orderTag uint64
	// createdFeedCount is how many feeds of the scenario may exist.
	createdFeedCount int

	// start is on the pool's monotonic clock, and startTime the same instant on the calendar.
	start      time.Duration
	startTime  time.Time
	generators []*generator
	generating sync.WaitGroup
	isStopping atomic.Bool
	// stopTime is the elapsed time at which the run was interrupted, or else its duration.
	stopTime atomic.Int64
	totals   totals
}

// totals is what the generators have flushed.
type totals struct {
	mutex   sync.Mutex
	streams []*result.Series
	lag     *result.Series
	// started holds for each generator the time before which all its arrivals are counted.
	started []time.Duration
}

func (r *run) getElapsed() time.Duration { return r.pool.platform.Monotonic() - r.start }

// Run sets up and plays a scenario. Failed operations and violations are in the output, not errors. If
// ctx ends during the run, the error comes with the output so far, which is not checked.
func Run(ctx context.Context, target Target, played *scenario.Scenario, options Options) (*Output, error) {
	if err := options.normalize(target, played); err != nil {
		return nil, err
	}
	r := &run{scenario: played, target: target, options: options, admin: target.newAdminClient(nil)}
	defer r.admin.Close()
	r.orderTag = rand.Uint64N(1 << orderTagBits)
	r.pool = newClientPool(target, options.Threads, options.Clients)
	defer r.pool.close()
	// The ballast is never accessed. It postpones garbage collection until the heap has grown by a backlog
	// of half the timeout, because collections of a growing backlog stall the threads (journal/measurements/step.md).
	ballast := make([]byte,
		int(min(options.getPeakRate(played)*played.Timeout.Seconds()/2*bytesPerOperation, maxBallastSize)))
	defer runtime.KeepAlive(ballast)
	defer r.stopFeeds(ctx)
	defer r.closeRedis()
	touchHeap(len(ballast))
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	r.pool.stageTimes.Reset()
	output := r.play(ctx)
	output.Part.Stages = *r.pool.stageTimes.GetHistograms()
	if options.Check && ctx.Err() == nil {
		r.check(ctx, output)
	}
	if ctx.Err() != nil {
		output.summarizeInterrupted(min(time.Duration(r.stopTime.Load()), played.Duration))
		return output, context.Cause(ctx)
	}
	output.summarize()
	return output, nil
}

// touchHeap leaves size bytes of free heap whose pages are mapped. A backlog would otherwise wait for page faults.
func touchHeap(size int) {
	garbage := make([]byte, size)
	for offset := 0; offset < size; offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.KeepAlive(garbage)
	runtime.GC()
}

func (o *Options) normalize(target Target, played *scenario.Scenario) error {
	o.Shard.Count = cmp.Or(o.Shard.Count, 1)
	switch {
	case o.Clients < 0 || o.Clients > MaxClients || o.Threads < 0 || o.Threads > MaxClients:
		return fmt.Errorf("clients is %d and threads is %d, but each must be from 1 to %d, or 0 for the default", o.Clients,
			o.Threads, MaxClients)
	case o.Shard.Index < 0 || o.Shard.Index >= o.Shard.Count:
		return fmt.Errorf("shard %d of %d does not exist; shards count from 0", o.Shard.Index, o.Shard.Count)
	case o.Shard.Count > 1 && o.StartAt.IsZero():
		return errors.New("shards need a common start time (--start-at)")
	case target.Local == nil && o.Shard.Index == 0 &&
		slices.ContainsFunc(played.Faults, func(fault scenario.Fault) bool { return !fault.Action.IsOperatorCommand() }):
		return errors.New("the scenario's faults need a local cluster (--dir)")
	case target.Local == nil && len(target.RedisAddresses) == 0 &&
		slices.ContainsFunc(played.Streams, func(stream *scenario.Stream) bool { return stream.Client != scenario.GoClient }):
		return errors.New("the scenario's Redis clients need a local cluster (--dir), or --redis")
	}
	o.SkipSetUp = o.SkipSetUp || o.Shard.Count > 1
	if o.Threads == 0 {
		o.Threads = min(max(int(o.getPeakRate(played)/ratePerThread), o.Clients/clientsPerThread)+1, runtime.GOMAXPROCS(0))
	}
	o.Clients = cmp.Or(o.Clients, o.Threads)
	o.Threads = min(o.Threads, o.Clients)
	o.Progress = serializeProgress(o.Progress)
	return nil
}

// getPeakRate returns this shard's highest rate, in which a large value, a compare-and-swap or a transaction
// counts as several operations.
func (o *Options) getPeakRate(played *scenario.Scenario) (peak float64) {
	for _, stream := range played.Streams {
		callCount := stream.GetMeanKeyCount() + stream.Weights[scenario.CAS]
		weight := callCount * float64(1+stream.Dataset.MaxValueSize/bytesPerOperation)
		peak += stream.Rate.Peak() * weight / float64(o.Shard.Count)
	}
	return peak
}

// connect warms the clients up and, for a check, reads the pre-existing data.
func (r *run) connect(ctx context.Context) (err error) {
	keys := listWarmUpKeys(r.scenario)
	if err := r.pool.warmUp(ctx, keys); err != nil {
		return fmt.Errorf("connect %d clients: %w", r.options.Clients, err)
	}
	if err := r.connectRedis(ctx); err != nil || !r.options.Check {
		return err
	}
	r.report = checker.NewReport()
	r.verifier = newVerifier(r)
	r.verifier.initialCounters, err = r.verifier.readCounters(ctx)
	if err != nil {
		return err
	}
	return r.verifier.readSample(ctx, true)
}

// prepare does everything up to the start of the clock.
func (r *run) prepare(ctx context.Context) (err error) {
	if r.options.SkipSetUp {
		err = r.connect(ctx)
	} else {
		err = setUpAndPrepare(ctx, r.target, r.scenario, r.options.Progress, func() error { return r.connect(ctx) })
	}
	if err == nil && r.options.BeforeStart != nil {
		err = r.options.BeforeStart(ctx)
	}
	if err == nil && r.options.Shard.Index == 0 {
		err = r.startFeeds(ctx)
	}
	if err != nil {
		return err
	}
	r.totals.lag = result.NewScenarioSeries("lag", r.scenario)
	r.totals.started = make([]time.Duration, len(r.pool.threads))
	var choosers []*scenario.Chooser
	for _, stream := range r.scenario.Streams {
		choosers = append(choosers, stream.NewChooser(r.options.Shard.Index, r.options.Shard.Count))
		r.totals.streams = append(r.totals.streams, result.NewScenarioSeries(stream.Name, r.scenario))
	}
	for index := range r.pool.threads {
		r.generators = append(r.generators, newGenerator(r, index, choosers))
	}
	if r.options.Shard.Index == 0 {
		r.observer, err = newObserver(ctx, r, r.report)
		if err != nil {
			return err
		}
	}
	if r.options.StartAt.IsZero() {
		return nil
	}
	wait := time.Until(r.options.StartAt)
	if wait < 0 {
		return fmt.Errorf("the start time passed %s before the clients were ready; choose a later --start-at",
			(-wait).Round(time.Millisecond))
	}
	return sleep(ctx, wait)
}

// play runs the clock, and returns when every operation has ended and every fault is undone.
func (r *run) play(ctx context.Context) *Output {
	output := &Output{Document: result.NewDocument(r.scenario)}
	redirectsBefore := r.pool.countRedirects()
	cpuBefore := r.pool.platform.CPUTime()
	r.stopTime.Store(int64(r.scenario.Duration))
	r.start = r.pool.platform.Monotonic()
	r.startTime = time.Now()
	output.StartedAt = r.startTime.UTC()
	if r.options.AtStart != nil {
		r.options.AtStart()
	}
	defer context.AfterFunc(ctx, func() {
		r.stopTime.Store(int64(r.getElapsed()))
		r.isStopping.Store(true)
	})()
	if r.verifier != nil {
		r.verifier.start(ctx)
		defer r.verifier.stop()
	}
	for _, generator := range r.generators {
		r.generating.Add(1)
		generator.thread.executor.Submit(generator.submitOperations)
	}
	var background sync.WaitGroup
	var faultNotes []string
	running, stop := context.WithCancel(ctx)
	background.Go(func() { r.followSeconds(running) })
	if r.observer != nil {
		background.Go(func() { r.observer.follow(running) })
		background.Go(func() { output.Faults, faultNotes = injectFaults(running, r) })
		background.Go(func() { output.Growth = r.addGroups(running) })
		for index, changes := range r.scenario.RouteChanges {
			background.Go(func() { r.changeRoutes(running, changes, r.scenario.NewRandom(purposeRouteChanges-uint64(index))) })
		}
	}
	r.generating.Wait()
	_ = sleep(ctx, r.scenario.Duration-r.getElapsed()) // The caller checks ctx.
	coresUsed := float64(r.pool.platform.CPUTime()-cpuBefore) / float64(r.getElapsed())
	stop()
	background.Wait()
	output.Notes = append(output.Notes, faultNotes...)
	if r.observer != nil {
		r.observer.summarize(ctx, output.Document)
	}
	output.ControlPlane.Redirects = r.pool.countRedirects() - redirectsBefore
	output.Generator = &result.Generator{
		Clients: r.options.Clients, Threads: r.options.Threads, Processes: 1, CoresUsed: math.Round(coresUsed*100) / 100,
	}
	output.Part = &Part{
		FormatVersion: partFormatVersion, Shard: r.options.Shard, Streams: r.totals.streams, Lag: r.totals.lag,
		StartAt: r.options.StartAt,
	}
	for _, stream := range r.scenario.Streams {
		output.Part.PeakRates = append(output.Part.PeakRates, stream.Rate.Peak())
		output.Part.KeyCounts = append(output.Part.KeyCounts, stream.Dataset.KeyCount())
	}
	for _, generator := range r.generators {
		gapMs := generator.longestWriteGap.Milliseconds()
		output.Generator.LongestWriteGapMs = max(output.Generator.LongestWriteGapMs, gapMs)
		output.writeGaps = append(output.writeGaps, generator.writeGaps...)
		output.writeGaps = append(output.writeGaps, interval{generator.lastWrite, r.scenario.Duration})
	}
	if count := r.pool.countGatewayClients(); count > 0 {
		const note = "%d of %d clients used a gateway at the end. Its redirects are in its metrics, and not counted here."
		output.Notes = append(output.Notes, fmt.Sprintf(note, count, r.options.Clients))
	}
	if local := r.target.Local; local != nil && local.CapacityLimit > 0 {
		output.Notes = append(output.Notes,
			fmt.Sprintf("Each group has an artificial capacity limit of %d operations/s, so these figures are not a benchmark.",
				local.CapacityLimit))
	}
	return output
}

func (r *run) check(ctx context.Context, output *Output) {
	r.options.Progress("Checking")
	if r.observer != nil {
		r.observer.finishAudit(ctx, r.report)
	}
	output.Part.Counters = r.verifier.finish(ctx, r.report)
	output.Check = r.report
}
