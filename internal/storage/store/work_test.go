package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// workLog is a [WorkObserver] that sums by key.
type workLog struct {
	searchCounts   map[string]int
	rewrittenSizes map[string]int
}

func (l *workLog) RecordLookup(key []byte, searchCount int) {
	l.searchCounts[string(key)] += searchCount
}

func (*workLog) RecordDiskReads([]byte, int, bool) {}

func (l *workLog) RecordRewrite(key []byte, size int) { l.rewrittenSizes[string(key)] += size }

func TestObserverLearnsTheKeysOfLookupsAndRewrites(t *testing.T) {
	r := newTestReplica(t, 1)
	for _, key := range []string{"read", "refreshed"} {
		r.write(newPut(key, strings.Repeat("x", 1000)))
	}
	r.writeCheckpoint()
	r.crash(1)
	observed := &workLog{searchCounts: map[string]int{}, rewrittenSizes: map[string]int{}}
	r.ObserveWork(observed)

	refresh := wire.Operation{Opcode: wire.OpExpire, Key: []byte("refreshed"), Options: wire.Options{Expiry: 60_000}}
	for range 2 {
		r.getValue("read")
		r.write(refresh)
	}
	transaction := wire.Transaction{Steps: refresh.Append(nil)}
	r.write(wire.Operation{Opcode: wire.OpCommit, Key: refresh.Key, Value: transaction.Append(nil)})
	r.write(newPut("written", strings.Repeat("x", 1000)))
	require.Equal(t, map[string]int{"read": 1, "refreshed": 1}, observed.searchCounts)
	require.Equal(t, map[string]int{"refreshed": 3000}, observed.rewrittenSizes)
}
