package archive

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const modelStartMs = 1_700_000_000_000

// model writes the objects of an archive for a history of its own, without a cluster.
type model struct {
	*testing.T
	*Archive
	random  *rand.Rand
	options Options
	feedID  uint64
	// The stamp is that of nowMs plus stampLead.
	nowMs     int64
	stampLead wire.Stamp
	// isLogTimeAhead gives the log time the same lead, so that events have none.
	isLogTimeAhead bool
	events         []wire.Event
	// eventTimes has the time of each of events, and ends the end of each shard's log.
	eventTimes []int64
	ends       []wire.Stamp
	// baseStates has the contents of each base.
	baseStates map[string]map[string]string
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), feedID: 2, nowMs: modelStartMs}
	m.Archive = &Archive{store: &memoryStore{objects: map[string][]byte{}}}
	m.ShardStarts = [][]byte{{}, []byte("k5")}
	m.options = Options{Retention: 80 * time.Second, LogRetention: 20 * time.Second, MergeInterval: 10 * time.Second}
	m.ends = []wire.Stamp{m.getStamp(), m.getStamp()}
	m.baseStates = map[string]map[string]string{}
	return m
}

func (m *model) getStamp() wire.Stamp { return wire.GetTimeStamp(m.nowMs) + m.stampLead }

// writeKeys lets about duration pass with puts and deletes.
func (m *model) writeKeys(duration time.Duration) {
	for endMs := m.nowMs + duration.Milliseconds(); m.nowMs < endMs; {
		m.nowMs += 1 + m.random.Int64N(200)
		for range 1 + m.random.IntN(3) {
			event := wire.Event{Stamp: m.getStamp(), IsDelete: m.random.IntN(4) == 0}
			if !m.isLogTimeAhead {
				event.LeadMs = m.stampLead.GetTime()
			}
			event.Key = fmt.Append(nil, "k", m.random.IntN(100))
			if !event.IsDelete {
				event.Value = fmt.Append(nil, len(m.events))
			}
			m.events = append(m.events, event)
			m.eventTimes = append(m.eventTimes, m.nowMs)
		}
	}
	m.nowMs++
}

// recordShard writes the log segment of shard from start until now.
func (m *model) recordShard(shard int, start wire.Stamp) {
	s := segment{shard: shard, feedID: m.feedID, start: start, end: m.getStamp(), completeMs: m.nowMs, latestMs: m.nowMs}
	events := slices.DeleteFunc(slices.Clone(m.events), func(event wire.Event) bool {
		return event.Stamp <= start || !m.getShardSpan(shard).Contains(event.Key)
	})
	require.NoError(m, m.writeSegment(m.Context(), s, events))
	m.ends[shard] = s.end
}

// runSeconds records both shards, at different times. Some segments overlap, as those of two writers do.
func (m *model) runSeconds(count int) {
	for range count {
		for shard := range m.ends {
			m.writeKeys(400 * time.Millisecond)
			m.recordShard(shard, m.ends[shard]-wire.Stamp(m.random.IntN(2)*m.random.IntN(1e5)))
		}
		added := point{feedID: m.feedID, stamp: m.getStamp() - 1, completeMs: m.nowMs, timeMs: m.nowMs}
		added.isExact = m.random.IntN(2) == 0
		require.NoError(m, m.writeObject(m.Context(), added.getName(), nil))
	}
}

// addBase stores a base whose contents lie between its stamps.
func (m *model) addBase() {
	b := base{ID: fmt.Sprintf("%x-%x", m.feedID, m.getStamp()), FeedID: m.feedID, Starts: slices.Clone(m.ends)}
	m.writeKeys(time.Second)
	m.baseStates[b.ID] = m.getState(m.nowMs)
	m.writeKeys(time.Second)
	b.End = m.getStamp()
	b.EndTimeMs = m.nowMs
	require.NoError(m, m.writeObject(m.Context(), basePrefix+b.ID+startedExtension, nil))
	require.NoError(m, m.writeObject(m.Context(), basePrefix+b.ID+baseExtension, encodeCheckedDocument(&b)))
}

func applyEvent(state map[string]string, event *wire.Event) {
	if event.IsDelete {
		delete(state, string(event.Key))
	} else {
		state[string(event.Key)] = string(event.Value)
	}
}

// getState returns the keys after the writes before timeMs.
func (m *model) getState(timeMs int64) map[string]string {
	state := map[string]string{}
	for index := 0; index < len(m.events) && m.eventTimes[index] < timeMs; index++ {
		applyEvent(state, &m.events[index])
	}
	return state
}

// maintainArchive runs one round of each task in store.
func (m *model) maintainArchive(store objectstore.Store) error {
	a := &archiver{Archive: &Archive{store: store, descriptor: m.descriptor}, options: m.options}
	for a.options.Shard = range m.ends {
		if err := a.maintainSegments(m.Context()); err != nil {
			return err
		}
	}
	return a.deleteOldBases(m.Context())
}

func (m *model) getIndex() *index {
	x, err := m.readIndex(m.Context())
	require.NoError(m, err)
	return &x
}

// checkTarget requires that target is refused or gives a state from its stated time, which it returns, up to target.
func (m *model) checkTarget(x *index, target Target) (timeMs int64, _ error) {
	planned, err := x.planTarget(target)
	if err != nil {
		require.ErrorIs(m, err, ErrNotCovered)
		return 0, err
	}
	state := maps.Clone(m.baseStates[planned.base.ID])
	for _, c := range planned.chains {
		require.NoError(m, m.visitWindows(m.Context(), c, func(w *window) error {
			for index := range w.events {
				applyEvent(state, &w.events[index])
			}
			return nil
		}))
	}
	count := sort.Search(len(m.events), func(index int) bool { return m.events[index].Stamp > planned.stamp })
	require.Equal(m, m.getState(m.eventTimes[count-1]+1), state, "target %v", target)
	if count < len(m.events) {
		require.GreaterOrEqual(m, m.eventTimes[count], planned.timeMs, "the state lacks a write")
	}
	if !target.Time.IsZero() {
		require.Less(m, m.eventTimes[count-1], target.Time.UnixMilli(), "the state has a later write")
	}
	return planned.timeMs, nil
}

// checkRanges restores the ends and a random time of each listed range, and a random time of the history.
func (m *model) checkRanges() []Range {
	x := m.getIndex()
	ranges := x.describe().Ranges
	for _, r := range ranges {
		inner := r.From.Add(time.Duration(m.random.Int64N(int64(r.To.Sub(r.From)) + 1))).Truncate(time.Millisecond)
		for _, instant := range []time.Time{r.From, inner, r.To} {
			timeMs, err := m.checkTarget(x, Target{Time: instant})
			require.NoError(m, err)
			require.Equal(m, instant.UnixMilli(), timeMs)
		}
	}
	instant := time.UnixMilli(modelStartMs + m.random.Int64N(m.nowMs-modelStartMs))
	_, _ = m.checkTarget(x, Target{Time: instant, IsExact: m.random.IntN(2) == 0}) // A refusal is permitted.
	return ranges
}

func TestMergesAndDeletionsKeepTheRetentionsWhenKilledAtEachWrite(t *testing.T) {
	t.Parallel()
	m := newModel(t, 0)
	var objectCounts []int
	for round := range 24 {
		m.runSeconds(3)
		if round%4 == 0 {
			m.addBase()
		}
		m.runSeconds(7)
		for killCount := 0; ; killCount++ {
			// The deletion of a base repeats its writes, so some attempts make several.
			kill := &killSwitch{remainingCount: max(killCount%12-8, 0), appliesLastWrite: true, onDeath: func() {}}
			err := m.maintainArchive(killedStore{m.store, kill})
			if err == nil {
				break
			}
			require.ErrorIs(t, err, errKilled)
			if killCount%suite.Select(8, 1) != 0 {
				continue
			}
			ranges := m.checkRanges()
			oldestMs := m.getIndex().bases[0].EndTimeMs + 1
			last := ranges[len(ranges)-1]
			require.LessOrEqual(t, last.From.UnixMilli(), max(oldestMs, m.nowMs-m.options.LogRetention.Milliseconds()))
			require.Less(t, m.nowMs-last.To.UnixMilli(), int64(1000))
		}
		objectCounts = append(objectCounts, len(m.store.(*memoryStore).objects))
	}
	ranges := m.checkRanges()
	require.GreaterOrEqual(t, time.UnixMilli(m.nowMs).Sub(ranges[0].From), m.options.Retention-m.options.MergeInterval)
	for index := 1; index < len(ranges); index++ {
		require.Less(t, ranges[index].From.Sub(ranges[index-1].To), m.options.MergeInterval+4*time.Second)
	}
	require.Less(t, slices.Max(objectCounts[20:]), slices.Max(objectCounts[12:16])*5/4, "the archive grows")
	_, err := m.checkTarget(m.getIndex(), Target{Time: ranges[0].From.Add(time.Second)})
	require.ErrorContains(t, err, "has merged the changes of that time; the nearest that it restores is "+
		formatTime(ranges[0].To.UnixMilli())+" or "+formatTime(ranges[1].From.UnixMilli()))
}

func TestTimeOutsideTheArchiveOrInAGapIsRefused(t *testing.T) {
	for name, restartFeed := range map[string]uint64{"trimmed feed": 0, "forced recovery": 1} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1)
			m.runSeconds(2)
			_, err := m.checkTarget(m.getIndex(), Target{})
			require.ErrorContains(t, err, "no base backup yet")
			m.addBase()
			m.runSeconds(5)
			follower := tracker{archiver: &archiver{Archive: m.Archive}}
			require.NoError(t, follower.followChains(t.Context()))
			require.False(t, follower.hasGap)
			gapStartMs := m.nowMs
			m.writeKeys(10 * time.Second)
			m.feedID += restartFeed
			m.ends[1] = m.getStamp()
			m.runSeconds(3)
			require.NoError(t, follower.followChains(t.Context()))
			require.True(t, follower.hasGap)
			latestMs, err := m.checkTarget(m.getIndex(), Target{})
			require.NoError(t, err)
			require.InDelta(t, gapStartMs, latestMs, 1000)

			m.addBase()
			m.runSeconds(3)
			require.NoError(t, m.maintainArchive(m.store))
			require.NoError(t, follower.followChains(t.Context()))
			require.False(t, follower.hasGap)
			require.Len(t, m.checkRanges(), 2)
			for timeMs, reason := range map[int64]string{
				modelStartMs + 1: "begins later", gapStartMs + 1: "has a gap", gapStartMs + 11_000: "has a gap",
				m.nowMs + 1: "ends earlier",
			} {
				_, err := m.checkTarget(m.getIndex(), Target{Time: time.UnixMilli(timeMs)})
				require.ErrorContains(t, err, reason, "%d ms after the start of the gap", timeMs-gapStartMs)
			}
		})
	}
}

func TestStampsThatAreAheadOfTheTimeAreMappedBySegments(t *testing.T) {
	m := newModel(t, 1)
	m.isLogTimeAhead = true
	m.runSeconds(1)
	m.addBase()
	m.runSeconds(2)
	m.stampLead = wire.GetTimeStamp((24 * time.Hour).Milliseconds())
	startMs := m.nowMs
	m.runSeconds(10)
	outageMs := m.nowMs
	m.writeKeys(time.Minute)
	m.runSeconds(2)
	x := m.getIndex()
	for timeMs := startMs - 1000; timeMs < outageMs; timeMs += 97 {
		restoredMs, err := m.checkTarget(x, Target{Time: time.UnixMilli(timeMs)})
		require.NoError(t, err)
		require.InDelta(t, timeMs-1000, restoredMs, 1000)
	}
	_, err := m.checkTarget(x, Target{Time: time.UnixMilli(outageMs + 30_000)})
	require.ErrorIs(t, err, ErrNotCovered)
}

func TestRestoredTimeAccountsForAStampLeadOfUnderASecond(t *testing.T) {
	for _, leadMs := range []int64{5, 300, 1000} {
		m := newModel(t, 1)
		m.runSeconds(1)
		m.addBase()
		m.runSeconds(2)
		m.stampLead = wire.GetTimeStamp(leadMs)
		startMs := m.nowMs
		m.runSeconds(5)
		m.writeKeys(10 * time.Second) // An outage of the archiver.
		endMs := m.nowMs
		m.runSeconds(2)
		x := m.getIndex()
		for timeMs := startMs; timeMs < endMs; timeMs += 97 {
			restoredMs, err := m.checkTarget(x, Target{Time: time.UnixMilli(timeMs)})
			require.NoError(t, err)
			require.GreaterOrEqual(t, restoredMs, timeMs-leadMs)
		}
	}
}

// The time catches up with the stamps before the next segment ends, so only the events show their lead.
func TestRestoredTimeAccountsForAStampLeadBetweenTwoSegments(t *testing.T) {
	m := newModel(t, 1)
	m.runSeconds(1)
	m.addBase()
	m.runSeconds(2)
	firstIndex := len(m.events)
	m.writeKeys(400 * time.Millisecond)
	targetMs := m.nowMs
	for index := firstIndex; index < len(m.events); index++ {
		m.events[index].Stamp = m.getStamp()
		m.events[index].LeadMs = m.nowMs - m.eventTimes[index]
	}
	m.runSeconds(2)
	restoredMs, err := m.checkTarget(m.getIndex(), Target{Time: time.UnixMilli(targetMs)})
	require.NoError(t, err)
	require.Equal(t, m.eventTimes[firstIndex], restoredMs)
}

func TestOrdinaryPointIsRestoredWithTheTimeAtWhichItsSearchBegan(t *testing.T) {
	m := newModel(t, 1)
	m.runSeconds(1)
	m.addBase()
	m.runSeconds(10)
	m.writeKeys(time.Duration(10_000-m.nowMs%10_000) * time.Millisecond) // The next point is a boundary.
	slow := point{feedID: m.feedID, stamp: m.getStamp() - 1, completeMs: m.nowMs}
	m.writeKeys(time.Second)
	slow.timeMs = m.nowMs
	require.NoError(t, m.writeObject(t.Context(), slow.getName(), nil))
	m.runSeconds(50)
	require.NoError(t, m.maintainArchive(m.store))
	require.NoError(t, m.maintainArchive(m.store))
	restoredMs, err := m.checkTarget(m.getIndex(), Target{Time: time.UnixMilli(slow.timeMs)})
	require.NoError(t, err)
	require.Equal(t, slow.completeMs, restoredMs)
}

func TestListedTimesAreTheRestorableOnesWhileStampsAreAhead(t *testing.T) {
	for _, secondsBeforeOutage := range []int{5, 60} {
		m := newModel(t, 1)
		m.runSeconds(1)
		m.addBase()
		m.runSeconds(2)
		m.stampLead = wire.GetTimeStamp((24 * time.Hour).Milliseconds())
		m.runSeconds(secondsBeforeOutage)
		m.writeKeys(30 * time.Second)
		m.runSeconds(5)
		x := m.getIndex()
		ranges := x.describe().Ranges
		for timeMs := int64(modelStartMs); timeMs < m.nowMs; timeMs += 97 {
			instant := time.UnixMilli(timeMs)
			_, err := x.planTarget(Target{Time: instant})
			if slices.ContainsFunc(ranges, func(r Range) bool { return r.contains(instant) }) {
				require.NoError(t, err, "%d ms after the start", timeMs-modelStartMs)
			} else {
				require.ErrorIs(t, err, ErrNotCovered, "%d ms after the start", timeMs-modelStartMs)
			}
		}
	}
}

func TestTimeWithinAnOutageOfTheArchiverIsRestored(t *testing.T) {
	m := newModel(t, 1)
	m.runSeconds(1)
	m.addBase()
	m.writeKeys(time.Minute)
	m.runSeconds(1)
	restoredMs, err := m.checkTarget(m.getIndex(), Target{Time: time.UnixMilli(m.nowMs - 30_000)})
	require.NoError(t, err)
	require.Equal(t, m.nowMs-30_000, restoredMs)
}

func TestDamagedOrRenamedSegmentIsRefused(t *testing.T) {
	m := newModel(t, 1)
	m.runSeconds(2)
	segments := m.getIndex().segments[0]
	objects := m.store.(*memoryStore).objects
	name := segments[0].getName()
	original := objects[name]
	readContents := func(contents []byte) error {
		objects[name] = contents
		s := segments[0]
		s.size = int64(len(contents))
		return m.visitEvents(t.Context(), s, func(*wire.Event) {})
	}
	for _, contents := range [][]byte{nil, original[:len(original)-1], objects[segments[1].getName()]} {
		require.ErrorContains(t, readContents(contents), name+" is damaged")
	}
	for offset := len(original) / 4; offset < len(original); offset++ {
		flipped := slices.Clone(original)
		flipped[offset] ^= 0x10
		require.ErrorContains(t, readContents(flipped), name+" is damaged")
	}
}

func TestFlippedBitOfADocumentIsRefusedOrChangesNothing(t *testing.T) {
	m := newModel(t, 1)
	m.runSeconds(2)
	m.addBase()
	objects := m.store.(*memoryStore).objects
	expected := descriptor{FormatVersion: formatVersion, ClusterID: "1", ShardStarts: m.ShardStarts}
	objects[descriptorName] = encodeCheckedDocument(&expected)
	expectedBases := m.getIndex().bases
	for _, name := range []string{descriptorName, basePrefix + expectedBases[0].ID + baseExtension} {
		for bit := range 8 * len(objects[name]) {
			objects[name][bit/8] ^= 1 << (bit % 8)
			a, err := Open(t.Context(), m.store)
			var bases []base
			if err == nil {
				bases, _, err = a.listBases(t.Context())
			}
			if err == nil {
				require.Equal(t, expected, a.descriptor)
				require.Equal(t, expectedBases, bases)
			} else {
				require.ErrorContains(t, err, name)
			}
			objects[name][bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestBaseThatFinishesAfterItsDeletionIsUnusable(t *testing.T) {
	m := newModel(t, 1)
	m.addBase()
	b := m.getIndex().bases[0]
	require.NoError(t, m.deleteBase(t.Context(), b.ID))
	require.NoError(t, m.writeObject(t.Context(), basePrefix+b.ID+baseExtension, encodeCheckedDocument(&b)))
	bases, unusableIDs, err := m.listBases(t.Context())
	require.NoError(t, err)
	require.Empty(t, bases)
	require.Equal(t, []string{b.ID}, unusableIDs)
}

func TestMergeKeepsLiveIdempotencyRecordsAndTheShortestRetention(t *testing.T) {
	newRecord := func(retentionMs uint64, expiresAt int64) wire.Event {
		return wire.Event{IsIdempotencyRecord: true, Record: wire.Record{Revision: retentionMs, ExpiresAt: expiresAt}}
	}
	expiredKey := wire.Event{Record: wire.Record{ExpiresAt: 1}}
	events := []wire.Event{newRecord(600, 1), newRecord(600, 2), expiredKey, newRecord(60, 3), newRecord(600, 11)}
	expected := []wire.Event{newRecord(600, 1), expiredKey, newRecord(60, 3), newRecord(600, 11)}
	require.Equal(t, expected, dropExpiredRecords(events, 10))
}
