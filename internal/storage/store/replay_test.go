package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// oldLogWriter commits random entries as the releases have encoded them. It writes the bytes of each operation itself,
// with any option on any opcode, so that it does not depend on what this build makes of them.
type oldLogWriter struct {
	*testReplica
	random *rand.Rand
	// entryVersion is the format version of the entries.
	entryVersion byte
	hash         *xxhash.Digest
	statusCounts map[wire.Status]int
}

// The bits of the encoded option mask.
const oldCondition, oldExpiry, oldDelta, oldLowerBound, oldUpperBound, oldIdempotencyKey = 1, 4, 8, 16, 32, 128

func (w *oldLogWriter) selectKey() []byte { return []byte{byte('a' + w.random.IntN(12))} }

// selectBits returns each of the bits of candidates with a probability of a quarter.
func (w *oldLogWriter) selectBits(candidates byte) byte {
	return candidates & byte(w.random.Uint32()) & byte(w.random.Uint32())
}

func (w *oldLogWriter) appendOperation(
	buffer []byte, opcode, flags, mask byte, sequence uint64, key, value []byte,
) []byte {
	buffer = binary.AppendUvarint(append(buffer, opcode, flags, mask), sequence)
	buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, 0), key), value)
	if mask&oldCondition != 0 {
		buffer = wire.AppendBytes(append(buffer, []byte{1, 1, 2, 3, 4}[w.random.IntN(5)], 0), []byte("1"))
	}
	if mask&oldExpiry != 0 {
		buffer = binary.AppendVarint(buffer, 1+w.random.Int64N(3000))
	}
	if mask&oldDelta != 0 {
		buffer = binary.AppendVarint(buffer, []int64{-w.now, -1, 1, 1, 2, 3, 4, 5, 6}[w.random.IntN(9)])
	}
	for _, bound := range []byte{oldLowerBound, oldUpperBound} {
		if mask&bound != 0 {
			buffer = binary.AppendVarint(buffer, []int64{-1, 0, 900, w.now, w.now + 500}[w.random.IntN(5)])
		}
	}
	if mask&oldIdempotencyKey != 0 {
		buffer = wire.AppendBytes(buffer, []byte{byte(w.random.IntN(3))})
	}
	return buffer
}

// appendSingleKey appends a get, put, delete, increment or expire, which is often a watch.
func (w *oldLogWriter) appendSingleKey(buffer, key []byte, sequence uint64, options byte) []byte {
	opcode := []byte{1, 3, 3, 4, 4, 5, 6, 6}[w.random.IntN(8)]
	flags := w.selectBits(0x74)
	mask := w.selectBits(oldCondition|oldExpiry|oldLowerBound|oldUpperBound|options) | byte(w.random.IntN(2))*oldDelta
	if opcode == 6 && w.random.IntN(2) == 0 {
		flags |= 4
		mask |= oldCondition
	}
	return w.appendOperation(buffer, opcode, flags, mask, sequence, key, fmt.Append(nil, w.random.IntN(3)))
}

// appendTransactional appends a commit, prepare, finish, resolve or forget of one of a few recent transactions.
func (w *oldLogWriter) appendTransactional(buffer []byte) []byte {
	const commit, prepare, finish = 7, 9, 10
	opcode := []byte{commit, commit, prepare, prepare, finish, finish, finish, finish, 11, 12}[w.random.IntN(10)]
	key := w.selectKey()
	mask := w.selectBits(oldExpiry|oldLowerBound|oldUpperBound) | byte(w.random.IntN(2))*oldDelta
	body := wire.Transaction{ID: wire.TransactionID{StartTime: w.now / 4000 * 4000, Random: w.random.Uint64N(2)}}
	choice := w.random.IntN(4)
	switch {
	case opcode == commit && choice == 0: // The lookup of a record.
		body.ID = wire.TransactionID{StartTime: 1<<63 - 1}
		mask |= oldIdempotencyKey
	case opcode == commit:
		mask |= byte(w.random.IntN(2)) * oldIdempotencyKey
		for index := range uint64(choice) {
			body.Steps = w.appendSingleKey(body.Steps, w.selectKey(), index, 0)
		}
		if w.random.IntN(3) == 0 {
			body.Participants = wire.AppendBytes(nil, w.selectKey())
		} else {
			body.ID = wire.TransactionID{}
		}
	case opcode == prepare:
		body.Anchor = [][]byte{key, w.selectKey()}[choice%2]
		body.Steps = w.appendSingleKey(nil, key, 0, 0)
	case opcode == finish:
		if intent := w.GetOldestIntent(key); intent != nil {
			body.ID = intent.ID
		}
		body.CommitTime = int64(choice%2) * w.now
	}
	return w.appendOperation(buffer, opcode, w.selectBits(0x40), mask, w.sequence, key, body.Append(nil))
}

func (w *oldLogWriter) commitOperations() {
	entry := binary.AppendUvarint(w.session.Append([]byte{w.entryVersion, 1}), w.sequence+1)
	if w.entryVersion > 1 {
		entry = append(entry, 0)
	}
	var operations []byte
	for range 10 {
		w.sequence++
		if w.entryVersion > 1 && w.random.IntN(2) == 0 {
			operations = w.appendTransactional(operations)
		} else {
			operations = w.appendSingleKey(operations, w.selectKey(), w.sequence, oldIdempotencyKey)
		}
	}
	tag := w.commit(append(binary.LittleEndian.AppendUint32(entry, uint32(len(operations))), operations...))
	_, _ = fmt.Fprintf(w.hash, "%v %v %v", tag.Results, tag.Unserved, tag.Locked)
	for _, result := range decodeResults(w.t, tag.Results) {
		w.statusCounts[result.Status]++
	}
}

// hashState adds the digest that a replica of another build compares in a scrub.
func (w *oldLogWriter) hashState() {
	w.commit(EncodeScrubRound(1, keyspace.Span{}))
	digest, err := w.ComputeDigest()
	require.NoError(w.t, err)
	_, _ = fmt.Fprint(w.hash, digest.GetHash())
}

// Release 0.2.0 has computed the hashes with this file. If one changes, a replica of this build diverges from its group
// during an upgrade, or from its own answers when it replays an old log.
func TestOldLogsApplyAsInTheirRelease(t *testing.T) {
	t.Parallel()
	releasedHashes := map[byte]string{1: "4fabb972305016fc", 2: "7c8f0de9a1bc6045", 3: "c46b1403639cde12"}
	for format, expected := range releasedHashes {
		replicas := []*testReplica{newTestReplica(t, 1), newTestReplica(t, 2)}
		if format == 3 {
			for _, r := range replicas {
				r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: 3, IdempotencyRetention: 5 * time.Second}))
			}
		}
		w := oldLogWriter{
			testReplica:  replicas[0],
			random:       rand.New(rand.NewPCG(uint64(format), 0)),
			entryVersion: min(format, 2),
			hash:         xxhash.New(),
			statusCounts: map[wire.Status]int{},
		}
		for round := range 20 {
			for range 150 {
				w.now += w.random.Int64N(400)
				w.session.StartTime = w.now
				w.commitOperations()
			}
			w.hashState()
			target := replicas[(round+1)%2]
			target.now = w.now
			moveSpan(w.testReplica, target, keyspace.Span{}, keyspace.Generation(round+2))
			w.testReplica = target
			w.hashState()
		}
		require.Greater(t, w.statusCounts[wire.StatusOK], 5000, "format %d has %v", format, w.statusCounts)
		require.Equal(t, expected, fmt.Sprintf("%016x", w.hash.Sum64()), "format %d has %v", format, w.statusCounts)
	}
}
