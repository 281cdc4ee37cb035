package store

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const loadRevision = 1000

func newLoad() *pb.TableLoad {
	return &pb.TableLoad{Span: pb.NewSpan(newSpan("j", "m")), Revision: loadRevision, Job: 7, Epoch: 2}
}

// commitLoad loads those of the keys a, j, k, l and m that are in its span, with the value "loaded".
func (r *testReplica) commitLoad(load *pb.TableLoad) pb.TableLoadResult_Outcome {
	builder := r.NewLoadBuilder(load.GetSpan().Decode(), load.GetRevision(), 0, func() float64 { return 1 })
	for _, key := range []string{"a", "j", "k", "l", "m"} {
		require.NoError(r.t, builder.Add(&wire.Record{Key: []byte(key), Value: []byte("loaded"), Revision: 1}))
	}
	files, err := builder.Finish()
	require.NoError(r.t, err)
	data, err := EncodeTableLoad(load)
	require.NoError(r.t, err)
	var paths []string
	for index, contents := range files {
		paths = append(paths, fmt.Sprintf("%x", sha256.Sum256(contents)))
		attachmentContents.Store(paths[index], contents)
	}
	tag := r.commit(data, paths...)
	var result pb.TableLoadResult
	require.NoError(r.t, proto.Unmarshal(tag.releaseRecord, &result))
	return result.GetOutcome()
}

func TestLoadAppliesOnceAndSurvivesACrash(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("j", "deleted"))
	expiring := newPut("k", "expired")
	expiring.Expiry = 1
	r.write(expiring)
	r.writeCheckpoint()
	r.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("j")})
	r.advanceTime(time.Second)
	r.activateScanCache()
	require.Empty(t, r.listKeys())
	lastRemoval := r.removals.findLastRemoval([]byte("l"))
	position := r.writes.getPosition()
	hasCompleteList := func(key string) bool {
		var writes wire.WriteList
		require.NoError(t, writes.Decode(r.writes.encodeList(position, keyspace.KeySpan([]byte(key)), 0)))
		return writes.IsComplete
	}
	require.True(t, hasCompleteList("l"))

	require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(newLoad()))
	require.Greater(t, r.removals.findLastRemoval([]byte("l")), lastRemoval)
	for _, key := range []string{"j", "k", "l"} {
		require.False(t, hasCompleteList(key), "no list of writes has the loaded key %s", key)
	}
	for seed := range uint64(2) {
		require.Equal(t, []string{"j", "k", "l"}, r.listKeys())
		expected := wire.Result{Status: wire.StatusOK, Found: true, Revision: loadRevision, Value: []byte("loaded")}
		requireEqualResults(t, expected, r.read(newGet("k")))
		r.crash(seed)
		r.replayLog()
	}
	require.EqualValues(t, loadRevision+1, r.write(newPut("k", "later")).Revision)
	r.write(newSpanDeletion(newSpan("a", "z")))
	require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(newLoad()))
	require.Empty(t, r.listKeys())
	otherRun := newLoad()
	otherRun.Epoch++
	require.Equal(t, pb.TableLoadResult_STALE_REVISION, r.commitLoad(otherRun))
	require.Empty(t, r.listKeys())
}

func TestRepeatedLoadReportsItsFirstOutcome(t *testing.T) {
	r := newTestReplica(t, 1)
	require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(newLoad()))
	r.write(newPut("k", "later"))
	require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(newLoad()))
	require.Equal(t, "later", r.getValue("k"))
	prepareHandoff(r, newTestReplica(t, 2), keyspace.Span{Start: []byte("j")}, 2).release()
	r.writeCheckpoint()
	r.crash(1)
	r.replayLog()
	for job := range uint64(maxLoadJobCount) {
		require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(newLoad()))
		other := &pb.TableLoad{Span: pb.NewSpan(newSpan("b", "c")), Revision: 2*loadRevision + job, Job: 100 + job, Epoch: 1}
		require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(other))
	}
	require.Equal(t, pb.TableLoadResult_UNKNOWN, r.commitLoad(newLoad()))
}

func TestLoadThatKeepsExistingKeysFillsTheOthers(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("k", "existing"))
	load := newLoad()
	load.KeepsExisting = true
	require.Equal(t, pb.TableLoadResult_LOADED, r.commitLoad(load))
	require.Equal(t, []string{"loaded", "existing"}, []string{r.getValue("j"), r.getValue("k")})
}

func TestLoadIsRefusedWhereItDiffersFromPuts(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*testReplica)
		expected pb.TableLoadResult_Outcome
	}{
		"key in the cache": {func(r *testReplica) { r.write(newPut("l5", "")) }, pb.TableLoadResult_NEEDS_PUTS},
		"key behind expired ones": {func(r *testReplica) {
			for index := range 100 {
				expiring := newPut(fmt.Sprint("k", index), string(make([]byte, 2<<10)))
				expiring.Expiry = 1
				r.write(expiring)
			}
			r.write(newPut("l5", ""))
			r.writeCheckpoint()
			r.advanceTime(time.Second)
		}, pb.TableLoadResult_NEEDS_PUTS},
		"intent": {func(r *testReplica) {
			r.requireStatus(wire.StatusOK, newPrepare(newID(1), newGet("k")))
		}, pb.TableLoadResult_NEEDS_PUTS},
		"watch": {func(r *testReplica) {
			r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster5}))
			r.requireStatus(wire.StatusOK, wire.Operation{Opcode: wire.OpWatch, Key: []byte("k")})
		}, pb.TableLoadResult_NEEDS_PUTS},
		"feed": {func(r *testReplica) { r.startFeed(0) }, pb.TableLoadResult_NEEDS_PUTS},
		"later run": {func(r *testReplica) {
			fenced := newPut("z", "")
			fenced.Fence = wire.FencingToken{Job: 7, Epoch: 3}
			r.write(fenced)
		}, pb.TableLoadResult_FENCED},
		"later revision": {func(r *testReplica) {
			r.commit(EncodeRaiseRevision(loadRevision))
		}, pb.TableLoadResult_STALE_REVISION},
		"released end": {func(r *testReplica) {
			prepareHandoff(r, newTestReplica(r.t, 2), keyspace.Span{Start: []byte("l")}, 2).release()
		}, pb.TableLoadResult_NOT_OWNED},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t, 1)
			test.prepare(r)
			require.Equal(t, test.expected, r.commitLoad(newLoad()))
			require.Empty(t, r.getValue("j"))
		})
	}
}

func TestLoadBuilderRefusesInvalidRecords(t *testing.T) {
	r := newTestReplica(t, 1)
	for _, invalid := range []wire.Record{
		{Key: []byte("b")}, {Key: []byte("a")}, {Key: []byte("c"), ExpiresAt: -1},
		{Key: []byte("c"), Value: make([]byte, wire.MaxValueSize+1)},
	} {
		builder := r.NewLoadBuilder(keyspace.Span{}, 1, 0, func() float64 { return 1 })
		require.NoError(t, builder.Add(&wire.Record{Key: []byte("b")}))
		require.ErrorIs(t, builder.Add(&invalid), wire.ErrMalformed)
		_, err := builder.Finish()
		require.NoError(t, err)
	}
}
