package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const maxCallerOffset = time.Hour

// modelWrite is the last write that applied with one idempotency key.
type modelWrite struct {
	result string
	// observedAge omits from realAge the outages of the groups that the key depended on.
	realAge, observedAge, retention time.Duration
}

// timedWrite is an idempotency key whose attempts all state firstAttemptTime.
type timedWrite struct {
	idempotencyKey   string
	firstAttemptTime int64
	// record is nil until an attempt has applied.
	record *modelWrite
	// delayedAges has the age in each attempt that is still on its way.
	delayedAges []time.Duration
}

// modelRoute is a span with one counter.
type modelRoute struct {
	span    keyspace.Span
	counter int
	records [3]*modelWrite
	// timedWrites are all idempotency keys that state the time of their first attempt. None is reused.
	timedWrites []*timedWrite
	// owner is the last group that has acquired span.
	owner *testReplica
	// handoff is nil unless span moves. releaseRecord is nil unless that move is between Release and Acquire.
	handoff       *testHandoff
	releaseRecord []byte
}

func (r *modelRoute) listRecords() (records []*modelWrite) {
	records = slices.Clone(r.records[:])
	for _, write := range r.timedWrites {
		records = append(records, write.record)
	}
	return slices.DeleteFunc(records, func(record *modelWrite) bool { return record == nil })
}

func (r *modelRoute) listGroups() []*testReplica {
	groups := []*testReplica{r.owner}
	for handoff := r.handoff; handoff != nil; handoff = handoff.origin {
		groups = append(groups, handoff.source, handoff.target)
	}
	return groups
}

type idempotencyModel struct {
	t          *testing.T
	random     *rand.Rand
	groups     []*testReplica
	routes     []*modelRoute
	settings   Settings
	generation keyspace.Generation
	pinID      PinID
	// callerOffset is the error of the callers' clock.
	callerOffset time.Duration
	// refusedRepeatCount counts the repeats that only the time of their first attempt has kept from applying.
	refusedRepeatCount int
}

// advanceTime lets duration of real time pass, during which stopped, unless it is nil, appends no entry.
func (m *idempotencyModel) advanceTime(duration time.Duration, stopped *testReplica) {
	for _, group := range m.groups {
		if group == stopped {
			group.stepTime(duration)
		} else {
			group.advanceTime(duration)
		}
	}
	m.ageRecords(duration, stopped)
}

func (m *idempotencyModel) ageRecords(duration time.Duration, stopped *testReplica) {
	for _, route := range m.routes {
		for _, record := range route.listRecords() {
			record.realAge += duration
			if !slices.Contains(route.listGroups(), stopped) {
				record.observedAge += duration
			}
		}
	}
}

// advanceMove runs the next step of route's move, or supersedes that move.
func (m *idempotencyModel) advanceMove(route *modelRoute, target *testReplica) {
	handoff := route.handoff
	switch {
	case route.releaseRecord != nil:
		if m.random.IntN(2) == 0 {
			route.releaseRecord = handoff.release()
		}
		require.NoError(m.t, handoff.acquire(route.releaseRecord))
		handoff.importResults(1 << 20)
		route.owner = handoff.target
		route.releaseRecord = nil
	case !slices.Contains(route.listGroups(), target):
		m.generation++
		route.handoff = prepareHandoff(route.owner, target, route.span, m.generation)
		route.handoff.origin = handoff
		route.owner.applyRoute(route.handoff.route)
		route.releaseRecord = route.handoff.release()
		require.NotNil(m.t, route.releaseRecord)
	case handoff != nil:
		handoff.importAll(1 << m.random.IntN(12))
		for ; handoff != nil; handoff = handoff.origin {
			handoff.finish()
		}
		route.handoff = nil
	}
}

// importEmptyChunk lets route's move, if any, age its records at every third step.
func (m *idempotencyModel) importEmptyChunk(route *modelRoute, step int) {
	if route.handoff != nil && route.releaseRecord == nil && step%3 == 0 {
		route.handoff.importKey(string(route.span.Start)+strconv.Itoa(step), false)
	}
}

// importFirstRecord lets route's move, if any, import only the first idempotency record of its counter.
func (m *idempotencyModel) importFirstRecord(route *modelRoute) {
	if route.handoff == nil || route.releaseRecord != nil {
		return
	}
	chunk, err := route.handoff.exportChunk(keyspace.KeySpan(route.span.Start), nil, 1)
	require.NoError(m.t, err)
	if chunk.Cursor != nil { // A key that is wholly imported would no longer depend on its source.
		require.NoError(m.t, route.handoff.importChunk(route.span.Start, chunk))
	}
}

// runOriginOutage stops the first source of route's superseded move, if any, while the second source sends chunks.
func (m *idempotencyModel) runOriginOutage(route *modelRoute, step int) {
	if route.handoff == nil || route.handoff.origin == nil || route.releaseRecord != nil {
		return
	}
	const chunkCount, interval = 8, 10 * time.Second
	stopped := route.handoff.origin.source
	for index := range chunkCount {
		for _, group := range m.groups {
			if group != stopped {
				group.advanceTime(interval)
			}
		}
		route.handoff.importKey(fmt.Sprint(string(route.span.Start), step, "/", index), true)
	}
	stopped.stepTime(chunkCount * interval)
	m.ageRecords(chunkCount*interval, stopped)
}

// runOperation applies operation to the counter of route, in a current session.
func (m *idempotencyModel) runOperation(route *modelRoute, operation wire.Operation) wire.Result {
	owner := route.owner
	operation.Key = route.span.Start
	var generation keyspace.Generation
	if route.handoff != nil {
		route.handoff.fetch(1<<20, operation)
		generation = route.handoff.route.Generation
	}
	owner.sequence++
	operation.Sequence = owner.sequence
	return decodeResults(m.t, owner.commit(encodeFetchedEntry(owner.session, generation, operation)).Results)[0]
}

// startTimedWrite sends the first attempt of a new idempotency key, which arrives now or at any later time.
func (m *idempotencyModel) startTimedWrite(route *modelRoute) {
	write := &timedWrite{
		idempotencyKey:   fmt.Sprint("timed", len(route.timedWrites)),
		firstAttemptTime: route.owner.now + m.callerOffset.Milliseconds(),
	}
	route.timedWrites = append(route.timedWrites, write)
	if m.random.IntN(4) == 0 {
		write.delayedAges = append(write.delayedAges, 0)
		return
	}
	m.checkTimedAttempt(route, write, 0)
	if m.callerOffset >= 0 {
		require.NotNil(m.t, write.record, "a new write is refused with clock offset %s", m.callerOffset)
	}
}

// repeatTimedWrite sends or delivers an attempt. Its age is what a clock reads that may have stepped by any amount.
func (m *idempotencyModel) repeatTimedWrite(route *modelRoute) {
	write := route.timedWrites[m.random.IntN(len(route.timedWrites))]
	write.delayedAges = append(write.delayedAges, time.Millisecond<<m.random.IntN(20))
	if m.random.IntN(4) > 0 {
		m.checkTimedAttempt(route, write, write.delayedAges[0])
		write.delayedAges = write.delayedAges[1:]
	}
}

// checkTimedAttempt requires that write applies at most once, and that its retention holds.
func (m *idempotencyModel) checkTimedAttempt(route *modelRoute, write *timedWrite, age time.Duration) {
	operation := newIdempotentIncrement(1, write.idempotencyKey, 0)
	operation.SetFirstAttempt(write.firstAttemptTime, age)
	result := m.runOperation(route, operation)
	retention := route.owner.Settings().IdempotencyRetention
	switch record := write.record; {
	case result.Status == wire.StatusRetentionExceeded && record != nil:
		require.GreaterOrEqual(m.t, record.observedAge, record.retention)
		if age < retention {
			m.refusedRepeatCount++
		}
	case result.Status == wire.StatusRetentionExceeded, result.Status == wire.StatusSessionExpired:
	case record != nil:
		require.Equal(m.t, record.result, string(result.Value), "%s has applied twice", write.idempotencyKey)
	default:
		route.counter++
		require.Equal(m.t, strconv.Itoa(route.counter), string(result.Value), "status %s", result.Status)
		write.record = &modelWrite{result: string(result.Value), retention: retention}
	}
}

// checkLookup requires that a lookup finds the record with index within its retention, which then starts again.
func (m *idempotencyModel) checkLookup(route *modelRoute, index int) {
	record := route.records[index]
	result := m.runOperation(route, wire.NewRecordRenewal(nil, []byte(strconv.Itoa(index))))
	switch {
	case result.Status.IsRecorded():
		record.observedAge = 0
		record.retention = route.owner.Settings().IdempotencyRetention
	case record != nil:
		require.GreaterOrEqual(m.t, record.observedAge, record.retention, "a lookup has status %s", result.Status)
	}
}

// runCallerStep is a step of the callers that needs cluster version 4.
func (m *idempotencyModel) runCallerStep() {
	route := m.routes[m.random.IntN(len(m.routes))]
	switch choice := m.random.IntN(100); {
	case route.releaseRecord != nil || route.owner.Settings().ClusterVersion < version.Cluster4:
	case choice < 5:
		m.callerOffset = time.Duration(m.random.IntN(3)-1) * maxCallerOffset >> m.random.IntN(12)
	case choice < 8:
		m.importFirstRecord(route)
	case choice < 18:
		m.checkLookup(route, m.random.IntN(len(route.records)))
	case choice < 35 || len(route.timedWrites) == 0:
		m.startTimedWrite(route)
	default:
		m.repeatTimedWrite(route)
	}
}

// checkWrite sends the write with the idempotency key index, and requires its last result or a permitted new one.
func (m *idempotencyModel) checkWrite(route *modelRoute, index int, hasAge bool) {
	record := route.records[index]
	owner := route.owner
	operation := newIdempotentIncrement(1, strconv.Itoa(index), 0)
	hasAge = hasAge && record != nil
	if hasAge {
		operation.SetAttemptAge(record.realAge + time.Millisecond)
	}
	if hasAge && m.random.IntN(2) == 0 { // The first attempt has stated no time, and this caller's clock may be ahead.
		operation.FirstAttemptTime = owner.now - record.realAge.Milliseconds() + m.callerOffset.Milliseconds()
	}
	result := m.runOperation(route, operation)
	if record != nil {
		if string(result.Value) == record.result {
			return
		}
		require.GreaterOrEqual(m.t, record.observedAge, record.retention, "a repeat has the result %+v", result)
	}
	if hasAge {
		require.Equal(m.t, wire.StatusRetentionExceeded, result.Status)
		return
	}
	route.counter++
	require.Equal(m.t, strconv.Itoa(route.counter), string(result.Value), "status %s", result.Status)
	route.records[index] = &modelWrite{result: string(result.Value), retention: owner.Settings().IdempotencyRetention}
}

// evictCacheLayers repeats the writes of route between replacements of its owner's cache layers. The preloads of the
// repeats leave some parts of a record in the cache, and not others.
func (m *idempotencyModel) evictCacheLayers(route *modelRoute) {
	if route.releaseRecord != nil {
		return
	}
	for range m.random.IntN(5) {
		route.owner.writeCheckpoint()
		for index := range route.records {
			m.checkWrite(route, index, false)
		}
	}
	route.owner.writeCheckpoint()
}

// checkBackup requires that the pins of route's copies hold each record within its retention, and no replaced one.
// It returns the encoded records of each pin.
func (m *idempotencyModel) checkBackup(route *modelRoute) (pages [][]byte) {
	holders := []*testReplica{route.owner}
	for handoff := route.handoff; handoff != nil; handoff = handoff.origin {
		if handoff.source != route.owner {
			holders = append(holders, handoff.source)
		}
	}
	m.pinID++
	for _, holder := range holders {
		holder.commitMarker(m.pinID)
		holder.writeCheckpoint()
	}
	description, err := route.owner.DescribePin(m.pinID)
	require.NoError(m.t, err)
	var ownerExtensions []byte
	for _, span := range description.GetSpans() {
		if span.GetRoute().Decode().Contains(route.span.Start) {
			ownerExtensions = span.GetIdempotencyExtensions()
		}
	}
	var results []string
	for _, holder := range holders {
		page, err := holder.ReadPin(m.pinID, pb.Section_SECTION_IDEMPOTENCY, route.span, nil, 1<<20, ownerExtensions, nil)
		require.NoError(m.t, err)
		pages = append(pages, page.GetRecords())
		require.NoError(m.t, visitIdempotencyRecords(page.GetRecords(), func(_ []byte, stored *engine.Record) error {
			if stored.IsExpired(description.GetLogTimeMs()) {
				return nil
			}
			var result wire.Result
			_, err := result.Decode(stored.Value[hashedHeaderSize:])
			results = append(results, string(result.Value))
			return err
		}))
	}
	var lastResults []string
	for _, record := range route.listRecords() {
		lastResults = append(lastResults, record.result)
		if record.observedAge < record.retention {
			require.Contains(m.t, results, record.result)
		}
	}
	require.Subset(m.t, lastResults, results)
	return pages
}

func (m *idempotencyModel) runRandomStep() {
	group := m.groups[m.random.IntN(len(m.groups))]
	route := m.routes[m.random.IntN(len(m.routes))]
	switch choice := m.random.IntN(100); {
	case choice < 40:
		if route.releaseRecord == nil {
			m.checkWrite(route, m.random.IntN(len(route.records)), m.random.IntN(2) == 0)
		}
	case choice < 70:
		m.advanceMove(route, group)
	case choice < 85:
		m.advanceTime(time.Duration(1+m.random.IntN(14))*time.Second, nil)
	case choice < 89:
		m.advanceTime(time.Duration(16+m.random.IntN(100))*time.Second, group)
	case choice < 90: // A reboot under clocks that are ahead.
		for _, rebooted := range m.groups {
			rebooted.stepTime(time.Hour)
		}
	case choice < 92:
		m.settings.Revision++
		m.settings.IdempotencyRetention = time.Second << m.random.IntN(9)
	case choice < 96:
		group.commit(EncodeSettings(m.settings))
	case choice < 98:
		group.writeCheckpoint()
	default:
		group.writeCheckpoint()
		group.crash(0)
	}
}

// Routes move between three groups, with backups, outages, clock steps and changes of the retention between any two
// steps of a move. The cluster version rises on the way. Idempotency keys without a time are reused after their records
// expire. Those with one have attempts with any delay and any age, and none may apply twice. Each group has a second
// replica that removes no expired record, and must agree. Most seeds preload each entry into a cache that evicts.
func TestIdempotencyRecordsMatchModel(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for seed := range uint64(40) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := idempotencyModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), generation: 1}
			for group := range keyspace.GroupID(3) {
				m.groups = append(m.groups, newReplicaWithRetention(t, group+1, 20*time.Second))
			}
			for _, group := range m.groups {
				group.isDiskSlow = seed%3 > 0
			}
			m.settings = m.groups[0].Settings()
			for index := range byte(1) << (seed % 5) {
				span := keyspace.Span{Start: []byte{'a' + index}, End: []byte{'b' + index}}
				m.routes = append(m.routes, &modelRoute{span: span, owner: m.groups[0]})
			}
			hashes := map[*testReplica][]uint64{}
			for step := range 1000 {
				if step == int(seed%4)*200 {
					m.settings.Revision++
					m.settings.ClusterVersion = version.Cluster4
				}
				m.runRandomStep()
				m.runCallerStep()
				if scrubbed := m.groups[step%len(m.groups)]; step%10 == 0 {
					scrubbed.commit(EncodeScrubRound(1, keyspace.Span{}))
					hashes[scrubbed] = append(hashes[scrubbed], scrubbed.computeDigest().GetHash())
				}
				m.importEmptyChunk(m.routes[step%len(m.routes)], step)
				if step%20 == 5 && seed%3 > 0 {
					m.evictCacheLayers(m.routes[step/20%len(m.routes)])
				}
				if step%100 == 99 {
					m.runOriginOutage(m.routes[step/50%len(m.routes)], step)
				}
				if step%50 == 49 {
					m.checkBackup(m.routes[step/50%len(m.routes)])
				}
			}
			require.Positive(t, m.refusedRepeatCount)
			for _, route := range m.routes {
				for route.handoff != nil {
					m.advanceMove(route, route.owner)
				}
			}
			for _, group := range m.groups {
				follower := newTestReplica(t, group.config.Group)
				var followerHashes []uint64
				for _, entry := range group.log[len(follower.log):] {
					follower.applyEntry(entry)
					if follower.pendingCapture.Load() != nil {
						followerHashes = append(followerHashes, follower.computeDigest().GetHash())
					}
				}
				require.Equal(t, hashes[group], followerHashes)
				require.Equal(t, group.state.encode(), follower.state.encode()) // The sessions hold the results.
				group.advanceTime(maxCallerOffset + 2*time.Hour)
				require.Empty(t, group.state.horizon.pending)
				require.Empty(t, group.state.idempotency.extensions)
				require.Empty(t, group.state.idempotency.expiries)
			}
		})
	}
}
