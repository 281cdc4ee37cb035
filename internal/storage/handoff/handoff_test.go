package handoff_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	valueSize = 16 << 10
	// partCount is the number of exports that each key of a group with hasParts needs.
	partCount = 3
)

// fakeGroup stands for a replicated group: three services over one state, of which the first leads.
type fakeGroup struct {
	world     *simworld.World
	state     *ownership.State
	parts     map[string][]byte // The numbers of the parts that are stored, by key.
	hasParts  bool
	processes []*simworld.Process
	services  []*handoff.Service
	addresses []string
	// failureRate is the share of proposals that are lost.
	failureRate float64
	counts      handoff.OperationCounts
	commitDelay time.Duration
	// networkDelay is only reported, and delays nothing.
	networkDelay time.Duration
	timeOffset   time.Duration
	// logTime exceeds the cluster time after a step back of that.
	logTime int64
	// commitDelayPerMiB adds to commitDelay, and importedSizes holds the size of each import.
	commitDelayPerMiB time.Duration
	importedSizes     []int
	releaseCount      int
	// fetchCounts holds the fetches that each replica has served.
	fetchCounts [3]int
	// chunkCounts holds their exports of records, and resultSizes the limit of each export of results.
	chunkCounts [3]int
	resultSizes []int
	// lacksResults makes each acquired span need an import of results.
	lacksResults bool
	// diskBytes is the writable disk space without any record.
	diskBytes int64
	// recordSize is that of an exported value, and releaseRecord is the answer to each Release.
	recordSize    int
	releaseRecord []byte
	// transactionParts has the numbers of the imported parts of the transactions.
	transactionParts []byte
	// proposedBytes is the data of the imports and acquisitions that await their commit, and maxProposedBytes its peak.
	proposedBytes, maxProposedBytes int
}

type fakeReplica struct {
	*fakeGroup
	index int
}

func newFakeGroup(t *testing.T, world *simworld.World, id keyspace.GroupID) *fakeGroup {
	group := &fakeGroup{
		world: world, state: ownership.New(id), parts: map[string][]byte{}, commitDelay: 2 * time.Millisecond,
		diskBytes: 1 << 40, recordSize: valueSize, releaseRecord: []byte("record"),
	}
	for index := range 3 {
		address := fmt.Sprintf("group%d-%d", id, index)
		process := world.NewProcess(address, transport.RoleNode)
		mux := &transport.Mux{}
		_, err := process.Listen(address, mux)
		require.NoError(t, err)
		group.processes = append(group.processes, process)
		group.addresses = append(group.addresses, address)
		group.services = append(group.services, handoff.Start(handoff.Config{
			Platform: process, Network: process, Server: rpc.NewServer(mux), Replica: fakeReplica{group, index},
			Logger: slog.New(slog.DiscardHandler), RequestReport: func() {},
		}))
	}
	return group
}

func (r fakeReplica) Ownership() *ownership.State              { return r.state }
func (fakeReplica) IsOverloaded() bool                         { return false }
func (r fakeReplica) CountOperations() handoff.OperationCounts { return r.counts }
func (r fakeReplica) GetNetworkDelay() time.Duration           { return r.networkDelay }
func (r fakeReplica) GetLeader() (bool, string)                { return r.index == 0, r.addresses[0] }

func (r fakeReplica) IsForced() bool          { return false }
func (r fakeReplica) GetWritableBytes() int64 { return r.diskBytes - int64(r.GetMaxDataBytes()) }
func (r fakeReplica) IsDiskExhausted() bool   { return r.GetWritableBytes() < -1<<20 }
func (r fakeReplica) GetMaxDataBytes() uint64 { return uint64(len(r.parts) * valueSize) }

func (r fakeReplica) EstimateSize(span keyspace.Span) (size uint64, _ error) {
	for key := range r.parts {
		if span.Contains([]byte(key)) {
			size += valueSize
		}
	}
	return size, nil
}

func (r fakeReplica) Propose(command *pb.OwnershipCommand, done func([]byte, error)) {
	size := len(command.GetImport().GetData())
	if command.GetImport() != nil {
		r.importedSizes = append(r.importedSizes, size)
	}
	proposedBytes := size + len(command.GetAcquire().GetReleaseRecord())
	r.proposedBytes += proposedBytes
	r.maxProposedBytes = max(r.maxProposedBytes, r.proposedBytes)
	r.world.After(r.commitDelay+r.commitDelayPerMiB*time.Duration(size)>>20, func() {
		r.proposedBytes -= proposedBytes
		if r.world.Rand().Float64() < r.failureRate {
			done(nil, errors.New("proposal lost"))
			return
		}
		var effect ownership.Effect
		r.state, effect = r.state.Apply(command)
		r.services[0].Notify()
		switch effect.Action {
		case ownership.ActionRelease:
			r.releaseCount++
			done(r.releaseRecord, nil)
			return
		case ownership.ActionAcquire:
			if r.lacksResults {
				r.state = r.state.WithMissingResults(effect.Span)
			}
		case ownership.ActionImportTransactions:
			if effect.Data[0] == 0 {
				r.transactionParts = nil
			}
			r.transactionParts = append(r.transactionParts, effect.Data...)
		case ownership.ActionImport:
			r.importRecords(effect)
		case ownership.ActionDelete:
			maps.DeleteFunc(r.parts, func(key string, _ []byte) bool { return effect.Span.Contains([]byte(key)) })
		}
		done(nil, nil)
	})
}

func (g *fakeGroup) importRecords(effect ownership.Effect) {
	for data := effect.Data; len(data) > 0; {
		var record wire.Record
		size, _ := record.Decode(data)
		if key, part := string(record.Key), byte(record.Revision); effect.Missing.Contains(record.Key) &&
			!slices.Contains(g.parts[key], part) {
			g.parts[key] = append(g.parts[key], part)
		}
		data = data[size:]
	}
}

func (r fakeReplica) Export(
	_ keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int,
) (handoff.Chunk, error) {
	r.chunkCounts[r.index]++
	chunk := handoff.Chunk{Covered: interval}
	for _, key := range slices.Sorted(maps.Keys(r.parts)) {
		if !interval.Contains([]byte(key)) {
			continue
		}
		if len(chunk.Data) >= maxBytes || r.hasParts && key != string(interval.Start) {
			chunk.Covered.End = []byte(key)
			break
		}
		record := wire.Record{Key: []byte(key), Value: make([]byte, r.recordSize), Revision: uint64(len(cursor))}
		chunk.Data = record.Append(chunk.Data)
		if r.hasParts && len(cursor) < partCount-1 {
			return handoff.Chunk{Data: chunk.Data, Cursor: append(cursor, 0)}, nil
		}
	}
	return chunk, nil
}

func (r fakeReplica) ExportResults(
	_ keyspace.Generation, span keyspace.Span, _ []byte, maxBytes int,
) (handoff.Chunk, error) {
	r.resultSizes = append(r.resultSizes, maxBytes)
	return handoff.Chunk{Covered: span}, nil
}

// omittingRecord is a release record whose transactions take partCount exports.
const omittingRecord = "record without transactions"

func (fakeReplica) OmitsTransactions(releaseRecord []byte) bool {
	return string(releaseRecord) == omittingRecord
}

func (fakeReplica) ExportTransactions(
	_ keyspace.Generation, span keyspace.Span, cursor []byte, _ int,
) (handoff.Chunk, error) {
	chunk := handoff.Chunk{Covered: span, Data: []byte{byte(len(cursor))}}
	if len(cursor) < partCount-1 {
		chunk.Cursor = make([]byte, len(cursor)+1)
	}
	return chunk, nil
}

func (r fakeReplica) Now() int64 { return max(r.GetClusterTime(), r.logTime) }

func (r fakeReplica) GetClusterTime() int64 { return (r.world.Now() + r.timeOffset).Milliseconds() }

// ListMissingKeys treats each element of operations as one key.
func (r fakeReplica) ListMissingKeys(operations ...[]byte) (encodedKeys []byte) {
	for _, key := range operations {
		if r.parts[string(key)] == nil {
			encodedKeys = wire.AppendBytes(encodedKeys, key)
		}
	}
	return encodedKeys
}

func (fakeReplica) CountDataKeys(encodedKeys []byte) int {
	keys := map[string]bool{}
	for reader := wire.NewReader(encodedKeys); len(reader.Rest()) > 0; {
		keys[string(reader.Bytes())] = true
	}
	return len(keys)
}

func (fakeReplica) ExportOverOrigin(
	_ keyspace.Generation, _ keyspace.Span, _ []byte, _ int, origin handoff.Chunk,
) (handoff.Chunk, error) {
	return origin, nil
}

func (fakeReplica) MergeFetches(data, originData []byte, _ bool) ([]byte, error) {
	return append(data, originData...), nil
}

func (r fakeReplica) Fetch(
	_ keyspace.Generation, _ keyspace.Span, keys []byte, maxBytes int,
) (handoff.FetchResult, error) {
	r.fetchCounts[r.index]++
	var data []byte
	reader := wire.NewReader(keys)
	for len(reader.Rest()) > 0 && len(data) < maxBytes {
		if key := reader.Bytes(); r.parts[string(key)] != nil {
			data = (&wire.Record{Key: key, Value: make([]byte, valueSize)}).Append(data)
		}
	}
	return handoff.FetchResult{Data: data, IsTruncated: len(reader.Rest()) > 0}, nil
}

// move is a handoff of the whole key space from group 1 to group 2.
type move struct {
	world          *simworld.World
	source, target *fakeGroup
	directive      *pb.GroupDirective
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key%05d", index) }

func newMove(t *testing.T, seed uint64, keyCount int) *move {
	world := simworld.NewWorld(seed)
	m := &move{world: world, source: newFakeGroup(t, world, 1), target: newFakeGroup(t, world, 2)}
	for index := range keyCount {
		m.source.parts[string(formatKey(index))] = []byte{0}
	}
	routes := &pb.RouteSet{
		Routes: []*pb.Route{{Id: 7, Generation: 2, Group: 2, SourceGroup: 1}},
		Groups: []*pb.GroupAddresses{{Group: 1, Addresses: m.source.addresses}, {Group: 2, Addresses: m.target.addresses}},
	}
	m.directive = &pb.GroupDirective{RouteVersion: 2, Routes: routes, Handoffs: routes}
	return m
}

// newSlowMove returns a move whose target has no spare capacity.
func newSlowMove(t *testing.T, keyCount int) *move {
	m := newMove(t, 1, keyCount)
	m.target.counts.Utilization = 1
	return m
}

func (m *move) sendDirective() {
	m.source.services[0].HandleDirective(m.directive)
	m.target.services[0].HandleDirective(m.directive)
}

func (m *move) waitForSourceReport(t *testing.T, expected pb.HandoffReport_Phase) {
	require.True(t, m.world.RunUntil(func() bool {
		var report pb.GroupReport
		m.source.services[0].FillReport(&report)
		return len(report.GetHandoffs()) == 1 && report.GetHandoffs()[0].GetPhase() == expected
	}, time.Minute), "the source did not report %s", expected)
}

func TestPullOvertakesTheSweep(t *testing.T) {
	m := newSlowMove(t, 2048)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	key := formatKey(2000)
	require.False(t, m.target.state.Find(key).CanServe(key))
	m.target.services[0].Pull(key)
	m.world.RunFor(10 * time.Millisecond)
	require.True(t, m.target.state.Find(key).CanServe(key))
	require.Less(t, len(m.target.parts), 500)
}

func TestMoveSurvivesLostProposalsAndFailedReplicas(t *testing.T) {
	const keyCount = 40
	for seed := range uint64(20) {
		m := newMove(t, seed, keyCount)
		m.source.failureRate = 0.2
		m.target.failureRate = 0.2
		m.source.hasParts = true
		m.source.processes[1].Pause()
		m.source.processes[2].Kill()
		m.sendDirective()
		for index := range keyCount {
			m.world.After(time.Duration(index)*10*time.Millisecond, func() {
				m.target.services[0].Pull(formatKey(index * 7 % keyCount))
			})
		}
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		for index := range keyCount {
			require.Len(t, m.target.parts[string(formatKey(index))], partCount, "seed %d, key %d", seed, index)
		}
	}
}

func TestSlowSourceAppliesOneReleaseAlthoughTheTargetRepeatsIt(t *testing.T) {
	m := newMove(t, 1, 10)
	m.source.commitDelay = 1200 * time.Millisecond
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Equal(t, 1, m.source.releaseCount)
}

func TestCancelBeforeReleaseAbortsTheTarget(t *testing.T) {
	m := newMove(t, 1, 10)
	m.directive.Cancels = m.directive.GetHandoffs().GetRoutes()
	m.source.services[0].HandleDirective(m.directive)
	m.waitForSourceReport(t, pb.HandoffReport_CANCELLED)
	m.target.services[0].HandleDirective(m.directive)
	m.world.RunFor(time.Second)
	require.Equal(t, ownership.Owned, m.source.state.Find(nil).Phase)
	require.Equal(t, ownership.Absent, m.target.state.Find(nil).Phase)
	require.Equal(t, keyspace.Generation(2), m.target.state.Find(nil).Generation)
}

func TestSourceReleasesNothingWhileTheTimesDisagree(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		m := newMove(t, 1, 10)
		m.source.timeOffset = offset
		m.sendDirective()
		m.world.RunFor(time.Second)
		require.Equal(t, ownership.Owned, m.source.state.Find(nil).Phase)
		m.source.timeOffset = 0
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	}
}

// Both groups take over the later log time, so an earlier release would expire the keys of the other one early.
func TestSourceReleasesNothingBeforeTheLaterLogTime(t *testing.T) {
	for lead := range int64(15) {
		for _, isSourceAhead := range []bool{false, true} {
			m := newMove(t, 1, 1)
			m.source.commitDelay = 0
			ahead := m.target
			if isSourceAhead {
				ahead = m.source
			}
			ahead.logTime = m.world.Now().Milliseconds() + lead
			m.sendDirective()
			require.True(t, m.world.RunUntil(func() bool { return m.source.releaseCount > 0 }, time.Second))
			require.GreaterOrEqual(t, m.world.Now().Milliseconds(), ahead.logTime, "lead of %d ms", lead)
		}
	}
}
