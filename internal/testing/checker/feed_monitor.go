package checker

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// AcknowledgedWrite is the effect that a client has seen an operation have on one key.
type AcknowledgedWrite struct {
	Key string
	// Revision is 0 for a delete, which has no Value.
	Revision uint64
	Value    Value
}

// feedRecord is the state of a key after its last event. A delete keeps the revision.
type feedRecord struct {
	value     Value
	revision  uint64
	expiresAt int64
	isDeleted bool
}

// feedEvent is the comparable form of a [wire.Event].
type feedEvent struct {
	key   string
	stamp wire.Stamp
	feedRecord
}

func newFeedRecord(record *wire.Record) feedRecord {
	return feedRecord{value: NewValue(record.Value), revision: record.Revision, expiresAt: record.ExpiresAt}
}

func newFeedEvent(event *wire.Event) feedEvent {
	if event.IsDelete {
		return feedEvent{key: string(event.Key), stamp: event.Stamp, feedRecord: feedRecord{isDeleted: true}}
	}
	return feedEvent{key: string(event.Key), stamp: event.Stamp, feedRecord: newFeedRecord(&event.Record)}
}

// acknowledgement is one operation or transaction. stamp is 0 until one of its events has arrived.
type acknowledgement struct {
	returnTime time.Duration
	stamp      wire.Stamp
}

// SnapshotCheck is a snapshot that a [FeedMonitor] expects.
type SnapshotCheck struct {
	callTime time.Duration
	// stamp is 0 until the snapshot has arrived. requiredStamp is the highest of the writes acknowledged before callTime.
	stamp, requiredStamp wire.Stamp
}

// FeedMonitor checks one feed while it is written and read. It has two readers: a live one, and one that replays the
// events between consecutive snapshots. Its memory grows with the keys, the lag of the readers and the unknown
// outcomes. Its methods are safe for concurrent use. It checks that:
//
//   - The events of each reader ascend by stamp between its cursors, and the puts of a key by revision.
//   - Both readers get the same events.
//   - Each acknowledged write has one event, and all puts of a transaction have the same stamp.
//   - Any other event belongs to a write with an unknown outcome.
//   - Each snapshot equals its predecessor with the events between them, and holds the writes acknowledged before it.
type FeedMonitor struct {
	options Options

	mutex  sync.Mutex
	report *Report
	// liveCursor and replayCursor are the stamps up to which each reader has delivered. records is at the latter.
	liveCursor, replayCursor wire.Stamp
	records                  map[string]feedRecord
	// eventBalances has the deliveries of the live reader minus those of the replay, unless that is 0.
	eventBalances map[feedEvent]int
	// undeliveredPuts await their events, and unacknowledgedPuts their acknowledgements.
	undeliveredPuts    map[AcknowledgedWrite]*acknowledgement
	unacknowledgedPuts map[AcknowledgedWrite]wire.Stamp
	// deleteBalances has the delivered deletes of each key minus the acknowledged ones.
	deleteBalances map[string]int
	unknownCounts  map[string]int
	// highestStamp is that of the acknowledged writes which have their events.
	highestStamp wire.Stamp
	snapshots    []*SnapshotCheck
}

// NewFeedMonitor starts both readers at the snapshot with records and stamp, which precedes all writes.
func NewFeedMonitor(records []wire.Record, stamp wire.Stamp, options Options) *FeedMonitor {
	m := &FeedMonitor{
		options:            options,
		report:             NewReport(),
		liveCursor:         stamp,
		replayCursor:       stamp,
		records:            map[string]feedRecord{},
		eventBalances:      map[feedEvent]int{},
		undeliveredPuts:    map[AcknowledgedWrite]*acknowledgement{},
		unacknowledgedPuts: map[AcknowledgedWrite]wire.Stamp{},
		deleteBalances:     map[string]int{},
		unknownCounts:      map[string]int{},
	}
	for index := range records {
		m.records[string(records[index].Key)] = newFeedRecord(&records[index])
	}
	return m
}

func addToBalance[Key comparable](balances map[Key]int, key Key, delta int) {
	balances[key] += delta
	if balances[key] == 0 {
		delete(balances, key)
	}
}

// AddAcknowledged takes the writes of one operation or transaction, which has returned at returnTime.
func (m *FeedMonitor) AddAcknowledged(writes []AcknowledgedWrite, returnTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	acknowledged := &acknowledgement{returnTime: returnTime}
	for _, write := range writes {
		if write.Revision == 0 {
			addToBalance(m.deleteBalances, write.Key, -1)
		} else if stamp, isDelivered := m.unacknowledgedPuts[write]; isDelivered {
			delete(m.unacknowledgedPuts, write)
			m.matchPut(write, acknowledged, stamp)
		} else {
			m.undeliveredPuts[write] = acknowledged
		}
	}
}

// AddUnknown takes a write of key whose outcome is unknown.
func (m *FeedMonitor) AddUnknown(key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unknownCounts[key]++
}

// matchPut follows both the acknowledgement of write and its event, which has stamp.
func (m *FeedMonitor) matchPut(write AcknowledgedWrite, acknowledged *acknowledgement, stamp wire.Stamp) {
	if acknowledged.stamp != 0 && acknowledged.stamp != stamp {
		m.report.AddViolation(CheckFeed, "key %q has revision %d at stamp %d, but a key of its transaction has stamp %d",
			write.Key, write.Revision, stamp, acknowledged.stamp)
	}
	acknowledged.stamp = stamp
	m.highestStamp = max(m.highestStamp, stamp)
	for _, snapshot := range slices.Backward(m.snapshots) {
		if snapshot.callTime <= acknowledged.returnTime {
			break
		}
		snapshot.requiredStamp = max(snapshot.requiredStamp, stamp)
	}
}

// advanceCursor checks that events lie between *cursor and next, in order.
func (m *FeedMonitor) advanceCursor(cursor *wire.Stamp, events []wire.Event, next wire.Stamp) {
	lowest := *cursor + 1
	for index := range events {
		event := &events[index]
		if event.Stamp < lowest || event.Stamp > next {
			m.report.AddViolation(CheckFeed, "an event of key %q has stamp %d, expected one in [%d, %d]", event.Key,
				event.Stamp, lowest, next)
		}
		lowest = max(lowest, event.Stamp)
	}
	if next < *cursor {
		m.report.AddViolation(CheckFeed, "a cursor with stamp %d follows one with stamp %d", next, *cursor)
	}
	*cursor = next
}

// AddLiveBatch takes the next batch of the live reader.
func (m *FeedMonitor) AddLiveBatch(events []wire.Event, cursor wire.Stamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceCursor(&m.liveCursor, events, cursor)
	m.report.EventsChecked += int64(len(events))
	for index := range events {
		event := newFeedEvent(&events[index])
		addToBalance(m.eventBalances, event, 1)
		write := AcknowledgedWrite{Key: event.key, Revision: event.revision, Value: event.value}
		if event.isDeleted {
			addToBalance(m.deleteBalances, event.key, 1)
		} else if acknowledged := m.undeliveredPuts[write]; acknowledged != nil {
			delete(m.undeliveredPuts, write)
			m.matchPut(write, acknowledged, event.stamp)
		} else {
			m.unacknowledgedPuts[write] = event.stamp
		}
	}
}

// AddReplayedBatch takes the next batch of the replay, without the events after the next snapshot.
func (m *FeedMonitor) AddReplayedBatch(events []wire.Event, cursor wire.Stamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceCursor(&m.replayCursor, events, cursor)
	for index := range events {
		event := newFeedEvent(&events[index])
		addToBalance(m.eventBalances, event, -1)
		previous := m.records[event.key].revision
		if !event.isDeleted && event.revision <= previous {
			m.report.AddViolation(CheckFeed, "key %q has revision %d at stamp %d after revision %d", event.key,
				event.revision, event.stamp, previous)
		}
		event.revision = max(event.revision, previous)
		m.records[event.key] = event.feedRecord
	}
}

// BeginSnapshot must directly precede the call of a snapshot. now is on the clock of AddAcknowledged.
func (m *FeedMonitor) BeginSnapshot(now time.Duration) *SnapshotCheck {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	snapshot := &SnapshotCheck{callTime: now, requiredStamp: m.highestStamp}
	m.snapshots = append(m.snapshots, snapshot)
	return snapshot
}

// EndSnapshot takes the records of snapshot, once the replay is at its stamp. They omit what has expired at timeMs.
func (m *FeedMonitor) EndSnapshot(snapshot *SnapshotCheck, records []wire.Record, timeMs int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	snapshot.stamp = m.replayCursor
	m.report.SnapshotsChecked++
	keys := make(map[string]struct{}, len(records))
	for index := range records {
		key := string(records[index].Key)
		keys[key] = struct{}{}
		actual := newFeedRecord(&records[index])
		if expected := m.records[key]; actual != expected || actual.expiresAt != 0 && actual.expiresAt <= timeMs {
			m.report.AddViolation(CheckFeed, "the snapshot at stamp %d and time %d has %+v for key %q, but the events give %+v",
				snapshot.stamp, timeMs, actual, key, expected)
		}
	}
	for key, expected := range m.records {
		mayBeExpired := expected.expiresAt != 0 && expected.expiresAt <= timeMs+m.options.ExpiryTolerance.Milliseconds()
		if _, isPresent := keys[key]; !isPresent && !expected.isDeleted && !mayBeExpired {
			m.report.AddViolation(CheckFeed, "the snapshot at stamp %d and time %d lacks key %q, but the events give %+v",
				snapshot.stamp, timeMs, key, expected)
		}
	}
}

// Finish returns the findings. The last snapshot must follow all acknowledgements, and the live reader must have
// passed it.
func (m *FeedMonitor) Finish() *Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for event, balance := range m.eventBalances {
		if event.stamp <= m.replayCursor {
			m.report.AddViolation(CheckFeed, "the live reader has %+d deliveries more than the replay of %+v", balance, event)
		}
	}
	for write := range m.undeliveredPuts {
		m.report.AddViolation(CheckFeed, "the acknowledged put of key %q with revision %d and value %s has no event",
			write.Key, write.Revision, write.Value)
	}
	unexplainedCounts := map[string]int{}
	for key, balance := range m.deleteBalances {
		if balance < 0 {
			m.report.AddViolation(CheckFeed, "%d acknowledged deletes of key %q have no event", -balance, key)
		}
		unexplainedCounts[key] = max(balance, 0)
	}
	for write := range m.unacknowledgedPuts {
		unexplainedCounts[write.Key]++
	}
	for key, count := range unexplainedCounts {
		if count > m.unknownCounts[key] && !m.options.HasOtherWriters {
			m.report.AddViolation(CheckFeed, "key %q has %d events without an acknowledgement, but %d unknown outcomes", key,
				count, m.unknownCounts[key])
		}
	}
	for _, snapshot := range m.snapshots {
		if snapshot.stamp != 0 && snapshot.stamp < snapshot.requiredStamp {
			m.report.AddViolation(CheckFeed, "the snapshot at stamp %d lacks a write at stamp %d, acknowledged before its call",
				snapshot.stamp, snapshot.requiredStamp)
		}
	}
	return m.report
}

// GetPartialReport returns the findings that need no further batch, for a reader that has failed.
func (m *FeedMonitor) GetPartialReport() *Report { return m.report }
