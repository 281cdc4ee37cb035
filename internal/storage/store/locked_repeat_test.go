package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// newIncrementChain returns a chain with an increment of "n" for each of idempotencyKeys.
func newIncrementChain(idempotencyKeys ...string) (chain []wire.Operation) {
	for index, idempotencyKey := range idempotencyKeys {
		operation := newIncrement("n", 1)
		operation.IdempotencyKey = []byte(idempotencyKey)
		if index > 0 {
			operation.Flags |= wire.FlagChained
		}
		chain = append(chain, operation)
	}
	return chain
}

func TestRepeatOnALockedKeyIsAnsweredFromClusterVersion3(t *testing.T) {
	var ids []string
	for index := range 3 * prefetchCount {
		ids = append(ids, string(rune('a'+index)))
	}
	for hasVersion3, r := range map[bool]*testReplica{false: newTestReplica(t, 1), true: newTransactionReplica(t, 1)} {
		expected := decodeResults(t, r.commit(r.encodeNew(newIncrementChain(ids...)...)).Results)
		r.requireStatus(wire.StatusOK, newPrepare(newID(1), newIncrement("n", 1000)))
		if !hasVersion3 {
			r.requireLocked("n", newIncrementChain("a")...)
			continue
		}
		for _, count := range []int{len(ids), 1, len(ids)} {
			results := decodeResults(t, r.commit(r.encodeNew(newIncrementChain(ids[:count]...)...)).Results)
			require.Len(t, results, count)
			for index := range results {
				require.Equal(t, expected[index].Value, results[index].Value)
			}
			r.writeCheckpoint()
			r.crash(1)
			r.replayLog()
		}
		for _, chain := range [][]string{{"new"}, {""}, {"a", "new"}, {"a", ""}, {"new", "a"}} {
			r.requireLocked("n", newIncrementChain(chain...)...)
		}
		lookup := newIncrementChain("new")[0]
		lookup.SetAttemptAge(wire.MaxAttemptAge)
		r.requireStatus(wire.StatusRetentionExceeded, lookup)
		r.write(newFinish(newID(1), "n", 0))
		require.Equal(t, string(expected[len(ids)-1].Value), r.getValue("n"))
	}
}
