package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
)

// newVersion4Writer returns a writer for r, whose log then has cluster version 4.
func newVersion4Writer(r *testReplica, hash *xxhash.Digest) *oldLogWriter {
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster4}))
	return &oldLogWriter{
		testReplica: r, random: rand.New(rand.NewPCG(4, 0)), entryVersion: 2, hash: hash, statusCounts: map[wire.Status]int{},
	}
}

// startVersion4Feed creates a durable feed of all keys, and returns its first position.
func (w *oldLogWriter) startVersion4Feed() wire.Stamp {
	feeds := feed.Definitions{{ID: testFeedID, Retention: time.Hour}}
	entry := EncodeSettings(Settings{Revision: testFeedID, ClusterVersion: version.Cluster4, Feeds: feeds})
	_, _ = w.hash.Write(entry)
	w.commit(entry)
	return w.Stamp()
}

// hashFeed adds the scrub's digest, the encoded events of span after position, and the feeds' part of a checkpoint. It
// returns the size of those events.
func (w *oldLogWriter) hashFeed(span keyspace.Span, position wire.Stamp) int {
	w.hashState()
	w.writeCheckpoint()
	w.crash(0)
	pieces := []*pb.FeedPiece{{Span: pb.NewSpan(span), Position: uint64(position)}}
	response, err := w.ReadChanges(testFeedID, pieces, false)
	require.NoError(w.t, err)
	_, _ = fmt.Fprintf(w.hash, "%v %v %v", response.Blocks, response.ExpiryReason != "", w.feeds.AppendDiskState(nil))
	return len(response.Blocks)
}

// Release 0.3.0 has computed the hash with this file, like those of TestOldLogsApplyAsInTheirRelease.
func TestFeedsOfVersion4AreEncodedAsInTheirRelease(t *testing.T) {
	t.Parallel()
	w := newVersion4Writer(newTestReplica(t, 1), xxhash.New())
	position := w.startVersion4Feed()
	for range 10 {
		for range 150 {
			w.now += w.random.Int64N(400)
			w.session.StartTime = w.now
			w.commitOperations()
		}
		require.Positive(t, w.hashFeed(keyspace.Span{}, position))
		position = w.Stamp()
	}
	require.Equal(t, "c1ee78c6de092b46", fmt.Sprintf("%016x", w.hash.Sum64()), "%v", w.statusCounts)
}

// Release 0.3.0 has computed this hash too. It lends no key of a feed, and an overtaken write leaves a gap there.
func TestLoansOfVersion4ApplyAsInTheirRelease(t *testing.T) {
	t.Parallel()
	hash := xxhash.New()
	anchor := newVersion4Writer(newTestReplica(t, 1), hash)
	owner := newVersion4Writer(newTestReplica(t, 2), hash)
	lentSpan := keyspace.Span{Start: []byte(lentKey)}
	moveSpan(anchor.testReplica, owner.testReplica, lentSpan, 2)
	l := &loanTest{T: t, anchor: anchor.testReplica, owner: owner.testReplica, startTime: anchor.now}
	l.owner.write(newPut(lentKey, "10"))
	const loanCount = 4
	var position wire.Stamp
	for round := range uint64(20) {
		var loans [][]byte
		for index := range uint64(loanCount) {
			loans = append(loans, l.borrow(round*loanCount+index))
		}
		finishOrder := anchor.random.Perm(loanCount)
		if round == 19 {
			position = owner.startVersion4Feed()
			require.Equal(t, wire.StatusConflict, l.owner.write(l.newBorrow(1000, loanAnchor, nil)).Status)
			finishOrder = []int{1, 0, 2, 3}
		}
		var commits []wire.Result
		for index, loan := range loans {
			commits = append(commits, l.commit(round*loanCount+uint64(index), loan))
			_, _ = fmt.Fprintf(hash, "%v", commits[index].Append(nil))
		}
		for _, index := range finishOrder {
			l.finish(round*loanCount+uint64(index), commits[index])
		}
		l.owner.write(newIncrement(lentKey, 1))
		anchor.hashState()
		owner.hashState()
	}
	require.Zero(t, owner.hashFeed(lentSpan, position))
	require.Equal(t, "728799f3ce848789", fmt.Sprintf("%016x", hash.Sum64()))
}
