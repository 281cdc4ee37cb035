package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestCountOfDataKeysOmitsRepeatedAndIdempotencyKeys(t *testing.T) {
	handoff := prepareHandoff(newTestReplica(t, 1), newTestReplica(t, 2), keyspace.Span{}, 2)
	handoff.transferOwnership()
	idempotent := newPut("b", "")
	idempotent.IdempotencyKey = []byte("order")
	keys := handoff.target.ListMissingKeys(encodeOperations(newGet("a"), idempotent, newGet("a")))
	require.Equal(t, 2, CountDataKeys(keys))
	require.Zero(t, CountDataKeys(nil))
}
