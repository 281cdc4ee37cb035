package store

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const testIncarnation = 1000

func newRecoveringReplicas(t *testing.T) (source, target *testReplica) {
	source = newTestReplica(t, 1)
	target = newTestReplica(t, 2)
	settings := EncodeSettings(Settings{Revision: 1, ClusterVersion: version.MaxCluster, IdempotencyRetention: time.Hour})
	source.commit(settings)
	target.commit(settings)
	return source, target
}

func (r *testReplica) seal(incarnation uint64) error {
	entry, err := EncodeSeal(&pb.SealGroupRequest{Incarnation: incarnation, Groups: []uint32{1, 2}})
	require.NoError(r.t, err)
	return r.commit(entry).rejection
}

func (r *testReplica) install(request *pb.InstallPlanRequest) error {
	entry, err := EncodeInstall(request)
	require.NoError(r.t, err)
	return r.commit(entry).rejection
}

func (r *testReplica) isForced() bool { return r.Describe(0, nil).GetIsForced() }

func sealAndPlan(t *testing.T, replicas ...*testReplica) *recoveryplan.Plan {
	input := recoveryplan.Input{Incarnation: testIncarnation, CanAbortLoans: true}
	for _, r := range replicas {
		require.NoError(t, r.seal(testIncarnation))
		input.Inventories = append(input.Inventories, r.Describe(0, nil))
	}
	plan, err := recoveryplan.Build(input)
	require.NoError(t, err)
	return plan
}

// recoverReplicas needs the replicas in the order of their groups.
func recoverReplicas(t *testing.T, replicas ...*testReplica) *recoveryplan.Plan {
	plan := sealAndPlan(t, replicas...)
	for index, r := range replicas {
		require.NoError(t, r.install(plan.Installs[index]))
	}
	return plan
}

func TestForcedLogChangesNoOwnershipUntilItsInstall(t *testing.T) {
	t.Parallel()
	source, target := newRecoveringReplicas(t)
	lostRevision := source.write(newPut("z", "old")).Revision + 1
	source.termGap = wire.ForcedTermGap
	require.Empty(t, prepareHandoff(source, target, newSpan("m", ""), 2).release())
	source.writeCheckpoint()
	source.crash(0)
	require.True(t, source.isForced())

	plan := recoverReplicas(t, source, target)
	require.False(t, source.isForced())
	require.Equal(t, "old", source.getValue("z"))
	require.Greater(t, source.write(newPut("z", "new")).Revision, lostRevision)
	require.Empty(t, prepareHandoff(source, target, newSpan("m", ""), 3).release(), "a Release of the old catalog")
	moveSpan(source, target, newSpan("m", ""), plan.Routes[0].Generation+1)
	require.Equal(t, "new", target.getValue("z"))
}

func TestOrdinaryElectionsNeverAddUpToAForcedTerm(t *testing.T) {
	t.Parallel()
	r, _ := newRecoveringReplicas(t)
	for range 20 {
		r.termGap += wire.ForcedTermGap / 4
		r.commit(nil)
		require.False(t, r.isForced())
	}
	r.termGap += wire.ForcedTermGap
	for range 2 {
		r.commit(nil)
		require.True(t, r.isForced())
	}
}

func TestInstallNeedsTheLatestSealOfTheSameLog(t *testing.T) {
	t.Parallel()
	for name, overtake := range map[string]func(*testReplica){
		"later Seal": func(r *testReplica) { require.NoError(t, r.seal(testIncarnation+1)) },
		"forced log": func(r *testReplica) { r.termGap = wire.ForcedTermGap },
	} {
		r, _ := newRecoveringReplicas(t)
		plan := sealAndPlan(t, r)
		overtake(r)
		r.writeCheckpoint()
		r.crash(0)
		require.ErrorIs(t, r.install(plan.Installs[0]), ownership.ErrOutdatedRecovery, name)
		require.ErrorIs(t, r.seal(testIncarnation-1), ownership.ErrOutdatedRecovery, name)
		require.True(t, r.Ownership().IsSealed(), name)
	}
}

func TestMalformedOrRepeatedInstallChangesNothing(t *testing.T) {
	t.Parallel()
	r, _ := newRecoveringReplicas(t)
	request := sealAndPlan(t, r).Installs[0]
	valid := request.Spans[0]
	cut := &pb.InstalledSpan{Cut: []byte("m"), Route: valid.Route}
	for name, spans := range map[string][]*pb.InstalledSpan{
		"no span": nil, "extra span": {valid, valid}, "dropped copy": {{}},
		"cut first": {cut}, "equal cuts": {valid, cut, cut},
	} {
		request.Spans = spans
		require.ErrorIs(t, r.install(request), wire.ErrMalformed, name)
	}
	request.Spans = []*pb.InstalledSpan{valid}
	require.NoError(t, r.install(request))
	installed := r.Ownership()
	require.NoError(t, r.install(request))
	require.ErrorIs(t, r.seal(testIncarnation), ownership.ErrOutdatedRecovery)
	require.Same(t, installed, r.Ownership())
}

func TestSealRaisesTheClusterVersionOfAForcedLog(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, 1)
	r.termGap = wire.ForcedTermGap
	recoverReplicas(t, r)
	require.True(t, version.PlannedRecovery.IsEnabled(r.Settings().ClusterVersion))
	require.False(t, r.isForced())
}

func TestInstallReturnsAReleasedSpanWithItsTransactions(t *testing.T) {
	t.Parallel()
	const intentCount = 15
	source, target := newRecoveringReplicas(t)
	for index := range intentCount {
		put := newPut("z"+strconv.Itoa(index), strings.Repeat("v", wire.MaxValueSize))
		source.requireStatus(wire.StatusOK, newPrepare(newID(1), put))
	}
	handoff := prepareHandoff(source, target, newSpan("m", ""), 2)
	handoff.release()
	for _, part := range handoff.listTransactionParts() {
		require.NoError(t, target.commitOwnership(part).rejection)
	}
	require.Equal(t, intentCount, target.GetTransactionStats().IntentCount)

	require.Empty(t, recoverReplicas(t, source, target).LossySpans)
	require.Zero(t, target.GetTransactionStats().IntentCount)
	source.requireStatus(wire.StatusOK, newFinish(newID(1), "z0", source.now))
	require.Len(t, source.getValue("z0"), wire.MaxValueSize)
}

// The source's results would have shown that the write has applied.
func TestInstallRefusesTheSessionsThatAnImportStillLacks(t *testing.T) {
	t.Parallel()
	source, target := newRecoveringReplicas(t)
	entry := source.encodeNew(newIncrement("z", 1))
	source.commit(entry)
	source.advanceTime(2 * timing.SessionLifetime)
	handoff := prepareHandoff(source, target, newSpan("m", ""), 2)
	handoff.transferOwnership()
	handoff.fetch(1<<20, newGet("z"))
	require.True(t, target.Ownership().Find([]byte("z")).LacksResults)

	recoverReplicas(t, target)
	require.Equal(t, wire.StatusSessionExpired, decodeResults(t, target.commit(entry).Results)[0].Status)
	require.Equal(t, "1", target.getValue("z"))
}

func TestSealedGroupFetchesButEndsNoImport(t *testing.T) {
	t.Parallel()
	source, target := newRecoveringReplicas(t)
	source.write(newPut("y", "swept"))
	source.write(newPut("z", "fetched"))
	handoff := prepareHandoff(source, target, newSpan("m", ""), 2)
	handoff.transferOwnership()
	plan := sealAndPlan(t, source, target)
	sealed := target.Ownership()
	handoff.importFrom([]byte("m"), 1<<20)
	handoff.fetch(1<<20, newGet("z"))
	require.Same(t, sealed, target.Ownership())
	require.Equal(t, "fetched", target.getValue("z"))

	require.NoError(t, source.install(plan.Installs[0]))
	require.NoError(t, target.install(plan.Installs[1]))
	origin := plan.OldCopies[0]
	chunk, err := source.Export(origin.Generation, origin.Span, nil, 1<<20)
	require.NoError(t, err)
	handoff.route = plan.Routes[1]
	require.NoError(t, handoff.importChunk(origin.Start, chunk))
	require.Equal(t, "swept", target.getValue("y"))
}
