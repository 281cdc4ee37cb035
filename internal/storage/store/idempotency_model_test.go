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
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

// modelWrite is the last write that applied with one idempotency key.
type modelWrite struct {
	result string
	// observedAge omits from realAge the outages of the groups that the key depended on.
	realAge, observedAge, retention time.Duration
}

// modelRoute is a span with one counter.
type modelRoute struct {
	span    keyspace.Span
	counter int
	records [3]*modelWrite
	// owner is the last group that has acquired span.
	owner *testReplica
	// handoff is nil unless span moves. releaseRecord is nil unless that move is between Release and Acquire.
	handoff       *testHandoff
	releaseRecord []byte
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
		for _, record := range route.records {
			if record == nil {
				continue
			}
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

// checkWrite sends the write with the idempotency key index, and requires its last result or a permitted new one.
func (m *idempotencyModel) checkWrite(route *modelRoute, index int, hasAge bool) {
	record := route.records[index]
	owner := route.owner
	operation := newIdempotentIncrement(1, strconv.Itoa(index), 0)
	operation.Key = route.span.Start
	hasAge = hasAge && record != nil
	if hasAge {
		operation.SetAttemptAge(record.realAge + time.Millisecond)
	}
	var generation keyspace.Generation
	if route.handoff != nil {
		route.handoff.fetch(1<<20, operation)
		generation = route.handoff.route.Generation
	}
	owner.sequence++
	operation.Sequence = owner.sequence
	result := decodeResults(m.t, owner.commit(encodeFetchedEntry(owner.session, generation, operation)).Results)[0]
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

// checkBackup requires that the pins of route's copies hold each record within its retention, and no replaced one.
func (m *idempotencyModel) checkBackup(route *modelRoute) {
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
		page, err := holder.ReadPin(m.pinID, pb.Section_SECTION_IDEMPOTENCY, route.span, nil, 1<<20, ownerExtensions)
		require.NoError(m.t, err)
		require.NoError(m.t, visitIdempotencyRecords(page.GetRecords(), func(_ []byte, stored *cache.Record) error {
			if isExpired(stored, description.GetLogTimeMs()) {
				return nil
			}
			var result wire.Result
			_, err := result.Decode(stored.Value[hashedHeaderSize:])
			results = append(results, string(result.Value))
			return err
		}))
	}
	var lastResults []string
	for _, record := range route.records {
		if record == nil {
			continue
		}
		lastResults = append(lastResults, record.result)
		if record.observedAge < record.retention {
			require.Contains(m.t, results, record.result)
		}
	}
	require.Subset(m.t, lastResults, results)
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
	case choice < 98:
		group.commit(EncodeSettings(m.settings))
	default:
		group.writeCheckpoint()
		group.crash(0)
	}
}

// Routes move between three groups, with backups, outages, clock steps and changes of the retention between any two
// steps of a move. Idempotency keys are reused after their records expire. Each group has a second replica that
// removes no expired record, and must agree.
func TestIdempotencyRecordsMatchModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := idempotencyModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), generation: 1}
			for group := range keyspace.GroupID(3) {
				m.groups = append(m.groups, newReplicaWithRetention(t, group+1, 20*time.Second))
			}
			m.settings = m.groups[0].Settings()
			for index := range byte(1) << (seed % 5) {
				span := keyspace.Span{Start: []byte{'a' + index}, End: []byte{'b' + index}}
				m.routes = append(m.routes, &modelRoute{span: span, owner: m.groups[0]})
			}
			hashes := map[*testReplica][]uint64{}
			for step := range 1000 {
				m.runRandomStep()
				if scrubbed := m.groups[step%len(m.groups)]; step%10 == 0 {
					scrubbed.commit(EncodeScrubRound(1, keyspace.Span{}))
					hashes[scrubbed] = append(hashes[scrubbed], scrubbed.computeDigest().GetHash())
				}
				m.importEmptyChunk(m.routes[step%len(m.routes)], step)
				if step%100 == 99 {
					m.runOriginOutage(m.routes[step/50%len(m.routes)], step)
				}
				if step%50 == 49 {
					m.checkBackup(m.routes[step/50%len(m.routes)])
				}
			}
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
				group.advanceTime(time.Hour)
				require.Empty(t, group.state.idempotency.extensions)
				require.Empty(t, group.state.idempotency.expiries)
			}
		})
	}
}
