package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestEveryKeyOfATransactionIsSampledByItsCost(t *testing.T) {
	var transaction wire.Transaction
	costs := map[string]float64{}
	totalCost := 0.0
	for index, step := range []wire.Operation{
		{Opcode: wire.OpPut, Key: []byte("m"), Value: make([]byte, 1000)},
		{Opcode: wire.OpGet, Key: []byte("z")},
		{Opcode: wire.OpDelete, Key: []byte("a")},
	} {
		step.Sequence = uint64(index)
		transaction.Steps = step.Append(transaction.Steps)
		costs[string(step.Key)] = EstimateOperationCost(&step)
		totalCost += costs[string(step.Key)]
	}
	commit := &wire.Operation{Opcode: wire.OpCommit, Key: []byte("m"), Value: transaction.Append(nil)}
	require.Greater(t, EstimateOperationCost(commit), totalCost)

	const sampleCount = 10_000
	s := New(Config{})
	shares := map[string]float64{}
	for range sampleCount {
		taken := s.describeOperation(commit)
		require.Equal(t, [][]byte{[]byte("m"), []byte("a"), []byte("z")}, taken.keySet.encode(1).Keys)
		shares[taken.key] += 1.0 / sampleCount
	}
	for key, cost := range costs {
		require.InDelta(t, cost/totalCost, shares[key], 0.02, "key %q", key)
	}
}

func TestOnlyATransactionThatWritesCountsByItsLoadWeight(t *testing.T) {
	for opcode, expectedWeight := range map[wire.Opcode]float64{wire.OpPut: 30, wire.OpGet: 1} {
		transaction := wire.Transaction{Steps: (&wire.Operation{Opcode: opcode, Key: []byte("a")}).Append(nil)}
		commit := &wire.Operation{Opcode: wire.OpCommit, Key: []byte("a"), Value: transaction.Append(nil)}
		commit.SetLoadWeight(30)
		recorder := New(Config{}).StartFrame()
		cost := recorder.Record(commit)
		require.InEpsilon(t, EstimateOperationCost(commit), cost, 1e-9)
		require.InEpsilon(t, expectedWeight*cost, recorder.offered, 1e-9)
	}
}

func newCommit(transaction wire.Transaction, keys ...string) *wire.Operation {
	for index, key := range keys {
		step := wire.Operation{Opcode: wire.OpPut, Sequence: uint64(index), Key: []byte(key), Value: make([]byte, 100)}
		transaction.Steps = step.Append(transaction.Steps)
	}
	return &wire.Operation{Opcode: wire.OpCommit, Key: []byte(keys[0]), Value: transaction.Append(nil)}
}

// recordWindow returns the window of a leader with one route, in which record has run.
func recordWindow(record func(s *Sampler, recorder *Recorder)) *pb.LoadWindow {
	s := New(Config{CapacityLimit: 10_000})
	s.SetRoutes(keyspace.NewTable(keyspace.Route{ID: 1}))
	s.SetFence(Fence{SchedulerTerm: 1, GroupTerm: 1}, 0)
	recorder := s.StartFrame()
	record(s, &recorder)
	recorder.Finish()
	return s.Tick(TickInterval)
}

func TestHeldBackTransactionsCountWithAllTheirKeys(t *testing.T) {
	window := recordWindow(func(_ *Sampler, recorder *Recorder) {
		for index := range 300 {
			commit := newCommit(wire.Transaction{}, "stock", fmt.Sprint("user/", index))
			commit.Flags = wire.FlagCounted
			recorder.Record(commit)
			recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: []byte("stock"), Size: 128, Count: 4})
			recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: []byte("other"), Size: 128, Count: 4})
		}
	})
	var load float64
	for _, set := range window.KeySets {
		load += float64(set.Load)
	}
	require.InEpsilon(t, window.OfferedLoad/2, load, 0.1)
	for _, frequent := range window.Routes[0].Detail.FrequentKeys {
		if string(frequent.Key) == "stock" {
			require.InEpsilon(t, window.OfferedLoad/4, frequent.Load, 0.25)
		}
	}
}

func TestKeySetAndGoodputOfATransactionDoNotDependOnItsPhases(t *testing.T) {
	serve := func(operations ...*wire.Operation) *pb.LoadWindow {
		return recordWindow(func(s *Sampler, recorder *Recorder) {
			for _, operation := range operations {
				s.RecordServed(100 * recorder.RecordMany(operation, 100))
			}
		})
	}
	whole := serve(newCommit(wire.Transaction{}, "a", "b", "c"))
	id := wire.TransactionID{Random: 1}
	prepare := newCommit(wire.Transaction{ID: id, Anchor: []byte("a")}, "c")
	prepare.Opcode = wire.OpPrepare
	finish := &wire.Operation{Opcode: wire.OpFinish, Key: []byte("c"), Value: (&wire.Transaction{ID: id}).Append(nil)}
	commit := newCommit(wire.Transaction{ID: id, Participants: wire.AppendBytes(nil, []byte("c"))}, "a", "b")
	divided := serve(prepare, commit, finish)
	require.Greater(t, divided.ServedLoad, 1.5*whole.ServedLoad)
	require.InEpsilon(t, whole.GetGoodput(), divided.GetGoodput(), 1e-9)
	require.Len(t, divided.KeySets, 1)
	require.Equal(t, [][]byte{[]byte("c"), []byte("a")}, divided.Prepares[0].Keys)
	require.Equal(t, whole.KeySets[0].Keys, divided.KeySets[0].Keys)
}

func TestKeySetsOfAWindowAreBounded(t *testing.T) {
	window := recordWindow(func(_ *Sampler, recorder *Recorder) {
		for range 50 {
			var keys []string
			for index := range wire.MaxTransactionKeyCount {
				keys = append(keys, fmt.Sprintf("%0*d", wire.MaxKeySize, index))
			}
			recorder.Record(newCommit(wire.Transaction{}, keys...))
		}
	})
	require.NotEmpty(t, window.KeySets)
	require.Less(t, proto.Size(&pb.LoadWindow{KeySets: window.KeySets}), 100<<10)
}

func TestRewrittenValueIsLoadOnItsKey(t *testing.T) {
	window := recordWindow(func(s *Sampler, recorder *Recorder) {
		for range 100 {
			s.RecordServed(recorder.Record(&wire.Operation{Opcode: wire.OpExpire, Key: []byte("large")}))
			s.RecordServed(recorder.Record(&wire.Operation{Opcode: wire.OpExpire, Key: []byte("small")}))
			s.RecordRewrite([]byte("large"), 64<<10)
			s.RecordRewrite([]byte("small"), 128)
		}
	})
	require.InEpsilon(t, 1000*EstimateCost(wire.OpPut, 5, 64<<10)/2, window.OfferedLoad, 0.05)
	require.Len(t, window.Routes[0].Detail.FrequentKeys, 1)
	require.Equal(t, "large", string(window.Routes[0].Detail.FrequentKeys[0].Key))
}

func TestLookupsShiftTheLoadToTheirKeys(t *testing.T) {
	window := recordWindow(func(s *Sampler, recorder *Recorder) {
		for range 500 {
			for _, key := range []string{"cached", "stored"} {
				s.RecordServed(recorder.Record(&wire.Operation{Opcode: wire.OpPut, Key: []byte(key), Value: make([]byte, 146)}))
			}
			s.RecordLookup([]byte("stored"), 1)
		}
	})
	require.InEpsilon(t, 10_000, window.OfferedLoad, 1e-6)
	heaviest := window.Routes[0].Detail.FrequentKeys[0]
	require.Equal(t, "stored", string(heaviest.Key))
	require.InEpsilon(t, (1.0+lookupWork)/(2+lookupWork)*window.OfferedLoad, heaviest.Load, 0.1)
}

func TestFollowerSamplesNoWorkOfItsStore(t *testing.T) {
	s := New(Config{})
	s.RecordRewrite([]byte("key"), 1<<20)
	s.RecordLookup([]byte("key"), 1000)
	require.Empty(t, s.samples)
}

// BenchmarkCheckout records checkouts of three keys at a leader's full rate, with their windows.
func BenchmarkCheckout(b *testing.B) {
	const checkoutsPerTick = 15_000
	s := New(Config{})
	s.SetRoutes(keyspace.NewTable(keyspace.Route{ID: 1}))
	s.SetFence(Fence{SchedulerTerm: 1, GroupTerm: 1}, 0)
	commit := newCommit(wire.Transaction{}, "event/0001/stock", "seat/0001/000012345", "user/012345/tickets")
	var now time.Duration
	for b.Loop() {
		recorder := s.StartFrame()
		for range checkoutsPerTick {
			s.RecordServed(recorder.Record(commit))
		}
		recorder.Finish()
		now += TickInterval
		s.Tick(now)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/checkoutsPerTick, "ns/checkout")
}

func TestOnlyAScriptInAGatewayChecksRevisions(t *testing.T) {
	step := wire.Operation{Opcode: wire.OpPut, Key: []byte("stock")}
	step.Condition = wire.ConditionRevision
	transaction := wire.Transaction{Steps: step.Append(nil), Participants: wire.AppendBytes(nil, []byte("seat"))}
	require.True(t, newKeySet(newCommit(transaction, "stock")).checksRevisions)
	transaction.Reply = (&wire.RunReply{Outcome: wire.RunCommitted}).Append(nil)
	require.False(t, newKeySet(newCommit(transaction, "stock")).checksRevisions)
}

func TestWaitingWritesDoNotMultiplyTheSurchargeOfReads(t *testing.T) {
	const readCount, putCount, valueSize = 100, 5000, 4 << 10
	get := &wire.Operation{Opcode: wire.OpGet, Key: []byte("map")}
	put := &wire.Operation{Opcode: wire.OpPut, Key: []byte("seat")}
	window := recordWindow(func(s *Sampler, recorder *Recorder) {
		recorder.RecordMany(put, putCount)
		for range readCount {
			s.RecordServedReads(recorder.Record(get))
			s.RecordRead(get, valueSize, 1)
		}
	})
	expected := putCount*EstimateOperationCost(put) + readCount*MeasureReadCost(valueSize, 1)
	require.InEpsilon(t, expected, window.OfferedLoad*TickInterval.Seconds(), 1e-6)
}

// The test erases the steps, so a pass over them finds none. It must not be parallel, because it disables the
// invariant that would detect the erasure.
func TestGoodputOfACommitWithACachedSummaryDecodesNoSteps(t *testing.T) {
	invariants.Enabled = false
	t.Cleanup(func() { invariants.Enabled = true })
	commit := newCommit(wire.Transaction{}, "a", "b", "c")
	commit.CacheStepSummary()
	clear(commit.GetTransaction().Steps)
	require.Equal(t, 3.0, measureGoodput(commit))
}
