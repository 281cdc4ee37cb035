package store

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func (r *testReplica) computeDigest() *pb.Digest {
	digest, err := r.ComputeDigest()
	require.NoError(r.t, err)
	return digest
}

// follow applies the entries of leader that r lacks.
func (r *testReplica) follow(leader *testReplica) {
	for _, entry := range leader.log[len(r.log):] {
		r.log = append(r.log, entry)
		r.applyEntry(entry)
	}
}

func TestDigestDependsOnlyOnTheStateAtItsEntry(t *testing.T) {
	leader := newTestReplica(t, 1)
	follower := newTestReplica(t, 1)
	for index := range 100 {
		put := newPut(fmt.Sprint("key", index), "value")
		put.Expiry = int64(index%2) * 1000
		leader.write(put)
	}
	leader.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("key2")})
	leader.advanceTime(time.Minute)
	leader.writeCheckpoint() // Only the leader removes the expired records.
	leader.commit(EncodeScrubRound(7, keyspace.Span{}))
	follower.follow(leader)
	leader.write(newPut("key4", "later"))
	leader.writeCheckpoint()

	expected := follower.computeDigest()
	actual := leader.computeDigest()
	require.Greater(t, expected.GetReadBytes(), actual.GetReadBytes())
	require.Equal(t, expected.GetEnd(), actual.GetEnd())
	require.Equal(t, expected.GetHash(), actual.GetHash())
	_, err := leader.ComputeDigest()
	require.ErrorIs(t, err, ErrNoCapture)
}

// The leader applies another value at one index, as after a bit flip in its memory. A write then reads it from disk.
func TestWrongRecordStaysOnItsReplica(t *testing.T) {
	leader := newTestReplica(t, 1)
	follower := newTestReplica(t, 1)
	leader.commit(EncodeSettings(Settings{Revision: 9, ClusterVersion: version.Cluster4}))
	leader.write(newPut("key", "20"))
	entry := &leader.log[len(leader.log)-1]
	entry.Data = bytes.Replace(entry.Data, []byte("\x0220"), []byte("\x0230"), 1)
	follower.follow(leader)
	for _, r := range [...]*testReplica{leader, follower} {
		r.writeCheckpoint()
		r.crash(0)
	}

	leader.write(newIncrement("key", 1))
	leader.commit(EncodeScrubRound(7, keyspace.Span{}))
	follower.follow(leader)
	require.Equal(t, "21", leader.getValue("key"))
	require.Equal(t, "31", follower.getValue("key"))
	require.NotEqual(t, leader.computeDigest().GetHash(), follower.computeDigest().GetHash())
}

func TestDigestCoversEveryFieldOfARecord(t *testing.T) {
	expiring := newPut("key", "value")
	expiring.Expiry = 1000
	idempotent := newPut("key", "value")
	idempotent.IdempotencyKey = []byte("order")
	other := newPut("other", "value")
	hashes := map[uint64]bool{}
	histories := [][]wire.Operation{
		{newPut("key", "value"), other}, {other, newPut("key", "value")}, {newPut("key", "valuf"), other},
		{newPut("kez", "value"), other}, {expiring, other}, {idempotent, other},
	}
	for _, history := range histories {
		r := newTestReplica(t, 1)
		r.commit(r.encodeNew(history...))
		r.commit(EncodeScrubRound(7, keyspace.Span{}))
		hashes[r.computeDigest().GetHash()] = true
	}
	require.Len(t, hashes, len(histories))
}

func TestDigestCoversExtendedIdempotencyRecords(t *testing.T) {
	hashes := map[uint64]string{}
	for _, difference := range []string{"none", "record", "end time", "bucket", "forgotten time"} {
		r := newReplicaWithRetention(t, 1, time.Minute)
		r.write(newIdempotentIncrement(1, fmt.Sprint(difference == "record"), 0))
		r.stepTime(time.Hour)
		switch directory := &r.state.idempotency; difference {
		case "end time":
			directory.extensions[0].buckets[0].endTime++
		case "bucket":
			directory.expiries[0]--
		case "forgotten time":
			directory.forgottenTime = r.now
		}
		r.commit(EncodeScrubRound(7, keyspace.Span{}))
		hash := r.computeDigest().GetHash()
		require.NotContains(t, hashes, hash, "difference: %s", difference)
		hashes[hash] = difference
	}
}

func TestScrubPassReadsEverythingInBoundedRounds(t *testing.T) {
	const keyCount, valueSize = 200, 10_000
	r := newTestReplica(t, 1)
	for index := range keyCount {
		r.write(newPut(fmt.Sprint("key", index), strings.Repeat("v", valueSize)))
		if index == keyCount/2 {
			r.writeCheckpoint()
		}
	}
	var readBytes uint64
	for cursor := []byte(nil); readBytes == 0 || len(cursor) > 0; {
		r.commit(EncodeScrubRound(7, keyspace.Span{Start: cursor}))
		digest := r.computeDigest()
		require.Less(t, int(digest.GetReadBytes()), ScrubBytes+2*valueSize)
		readBytes += digest.GetReadBytes()
		cursor = digest.GetEnd()
	}
	require.InEpsilon(t, keyCount*valueSize, readBytes, 0.002)
	r.commit(EncodeScrubRound(8, keyspace.Span{})) // Close releases a capture that nobody reads.
}

func TestScrubCursorSurvivesARestart(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(EncodeScrubRound(7, keyspace.Span{Start: []byte("dkey")}))
	r.writeCheckpoint()
	r.crash(0)
	require.Equal(t, "dkey", string(r.GetScrubCursor()))
}

// runScrubPass returns the error that ends a pass early.
func (r *testReplica) runScrubPass() error {
	for span := (keyspace.Span{}); ; {
		r.commit(EncodeScrubRound(1, span))
		digest, err := r.ComputeDigest()
		if err != nil || len(digest.GetEnd()) == 0 {
			return err
		}
		span.Start = digest.GetEnd()
	}
}

// findTable returns the path and the size of a table that contains text.
func (r *testReplica) findTable(text string) (path string, size int) {
	names, err := r.disk.List("store/pebble")
	require.NoError(r.t, err)
	for _, name := range names {
		path = "store/pebble/" + name
		if contents, _ := r.disk.UnsafeGetFileDataBuffer(path); bytes.Contains(contents, []byte(text)) {
			return path, len(contents)
		}
	}
	require.FailNow(r.t, "no table contains "+text)
	return "", 0
}

func TestScrubFindsDamageInEveryBlockOfATableThatIsInMemory(t *testing.T) {
	t.Parallel()
	const footerSize = 53
	r := newTestReplica(t, 1)
	r.putKeys(300, newPut("", "precious"))
	r.writeCheckpoint()
	path, size := r.findTable("precious")
	disk := cloneCrashed(r.disk, 0)
	log := r.log
	for offset := size - footerSize - 1; offset >= 0; offset -= 97 {
		r.log = log
		r.restartOn(cloneCrashed(disk, 0))
		require.NoError(t, r.runScrubPass())
		require.Equal(t, 300, r.countStoredKeys(layout.DataPrefix))
		file, err := r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		var damaged [1]byte
		_, readErr := file.ReadAt(damaged[:], int64(offset))
		damaged[0] ^= 1
		_, err = file.WriteAt(damaged[:], int64(offset))
		require.NoError(t, errors.Join(readErr, err, file.Close()))
		require.ErrorIs(t, r.runScrubPass(), ErrCorrupt, "offset %d", offset)
	}
}
