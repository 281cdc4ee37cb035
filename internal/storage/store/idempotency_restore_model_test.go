package store

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// createGroups replaces the groups by empty ones whose log time is now.
func (m *idempotencyModel) createGroups(now int64) {
	m.groups = nil
	for id := range keyspace.GroupID(3) {
		group := newTestReplica(m.t, id+1)
		group.stepTime(time.Duration(now-group.now) * time.Millisecond)
		group.commit(EncodeSettings(m.settings))
		m.groups = append(m.groups, group)
	}
}

// restoreBackup continues in a new cluster, up to a minute after a backup of all routes.
func (m *idempotencyModel) restoreBackup(shortestRetention time.Duration) {
	var pages [][]byte
	for _, route := range m.routes {
		pages = append(pages, m.checkBackup(route)...)
		for _, group := range m.groups {
			group.ReleasePin(m.pinID)
		}
	}
	delay := time.Duration(m.random.IntN(60)) * time.Second >> m.random.IntN(8)
	m.ageRecords(delay, nil)
	m.createGroups(m.groups[0].now + delay.Milliseconds())
	for _, group := range m.groups {
		group.commit(EncodeRestoreBounds(0, shortestRetention, 0))
	}
	owner := m.groups[0]
	for _, asPlaceholders := range []bool{true, false} {
		for _, index := range m.random.Perm(len(pages)) {
			var encoded []byte
			for record, err := range wire.DecodeRecords(pages[index]) {
				if err == nil && asPlaceholders {
					record, err = wire.NewPlaceholder(record)
				}
				require.NoError(m.t, err)
				encoded = record.Append(encoded)
			}
			require.NoError(m.t, owner.commit(EncodeRestoreIdempotency(encoded)).rejection)
		}
	}
	for _, route := range m.routes {
		route.owner = owner
		route.handoff = nil
		route.releaseRecord = nil
		owner.write(newPut(string(route.span.Start), strconv.Itoa(route.counter)))
	}
}

// The steps of TestIdempotencyRecordsMatchModel, with restores of backups from any step of any move.
func TestIdempotencyRecordsMatchModelAcrossRestores(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	supersededCount := 0
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 23, 112, 187, 448} { // Each of the last four has found a bug.
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := idempotencyModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), generation: 1}
			m.settings = Settings{Revision: 1, ClusterVersion: version.Cluster4, IdempotencyRetention: 20 * time.Second}
			m.createGroups(startTime)
			for index := range byte(1) << (seed % 3) {
				span := keyspace.Span{Start: []byte{'a' + index}, End: []byte{'b' + index}}
				m.routes = append(m.routes, &modelRoute{span: span, owner: m.groups[0]})
			}
			shortestRetention := m.settings.IdempotencyRetention
			for step := range 600 {
				m.runRandomStep()
				m.runCallerStep()
				route := m.routes[step%len(m.routes)]
				m.importEmptyChunk(route, step)
				shortestRetention = min(shortestRetention, m.settings.IdempotencyRetention)
				if step%100 == 99 {
					if route.handoff != nil && route.handoff.origin != nil {
						supersededCount++
					}
					m.restoreBackup(shortestRetention)
				}
			}
		})
	}
	require.Positive(t, supersededCount, "no backup was taken during a superseded move")
}
