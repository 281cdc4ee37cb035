package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func encodePage(records ...wire.Record) []byte {
	var page wire.ScanPage
	for index := range records {
		page.Records = records[index].Append(page.Records)
	}
	return page.Append(nil)
}

func newRecord(key, value string, expiresAt int64) wire.Record {
	return wire.Record{Key: []byte(key), Value: []byte(value), Revision: 1, ExpiresAt: expiresAt}
}

func newTestSnapshot() *PackedSnapshot {
	return &PackedSnapshot{
		TimeMs: 100,
		pages: [][]byte{
			encodePage(newRecord("b", "old", 0), newRecord("c", "deleted", 300), newRecord("d", "expired", 100)),
			encodePage(),
			encodePage(newRecord("f", "kept", 101), newRecord("g", "renewed", 50), newRecord("h", "shortened", 0)),
		},
		changes: []wire.Event{
			{Record: newRecord("a", "first", 0)}, {Record: newRecord("b", "new", 0)},
			{Record: wire.Record{Key: []byte("c")}, IsDelete: true}, {Record: newRecord("e", "between", 0)},
			{Record: newRecord("g", "new", 200)}, {Record: newRecord("h", "expired", 99)}, {Record: newRecord("i", "last", 0)},
		},
	}
}

func TestChangesReplaceThePagesOfAPackedSnapshot(t *testing.T) {
	update := PackedUpdate{Update: Update{IsSnapshot: true}, snapshot: *newTestSnapshot()}
	var pairs []string
	for _, change := range update.unpack().Changes {
		pairs = append(pairs, fmt.Sprintf("%s=%s", change.Key, change.Value))
	}
	require.Equal(t, []string{"a=first", "b=new", "e=between", "f=kept", "g=new", "i=last"}, pairs)
	for range update.IterateChanges() {
		break
	}
}

func TestMirrorCountsTheExpiriesOfItsSnapshot(t *testing.T) {
	m := &Mirror{config: &Config{Timeout: time.Minute, Budget: budget.New(1<<20, func() int { return 0 })}}
	m.discardState()
	snapshot := newTestSnapshot()
	for _, page := range snapshot.pages {
		require.NoError(t, m.takePage(page))
	}
	require.NoError(t, m.completeExpiries(snapshot))
	require.Equal(t, map[string]int64{"f": 101, "g": 200}, m.expiryTimes)
	require.Equal(t, 2*(expiryOverhead+1), m.config.Budget.Used())

	m.config.Budget.Add(1 << 20)
	require.ErrorIs(t, m.takePage(encodePage(newRecord("k", "", 500))), errNoMemory)
	m.config.Budget.Add(-1 << 20)
	m.discardState()
	require.Zero(t, m.config.Budget.Used())
}

func TestMirrorReportsManyExpiriesOverSeveralTicks(t *testing.T) {
	m := &Mirror{config: &Config{Platform: simworld.NewWorld(1).NewProcess("gateway", transport.RoleRead)}}
	m.discardState()
	m.reader = &reader{unlocated: []*pb.FeedPiece{{Span: &pb.Span{}, TimeMs: 100}}}
	for index := range maxExpiryCount + 1 {
		m.setExpiry(fmt.Sprint(index), 100)
	}
	for _, expectedCount := range []int{maxExpiryCount, maxExpiryCount + 1} {
		m.reportExpiries()
		require.Equal(t, expectedCount, len(m.changes))
	}
}
