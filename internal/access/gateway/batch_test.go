package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A chain goes through the log, which a connection with the read role must not write to.
func TestReadsOfOneKeyFormNoChain(t *testing.T) {
	var b batch
	for index, operation := range []wire.Operation{getMetadata, {Opcode: wire.OpGet}, getMetadata} {
		operation.Key = []byte("key")
		b.steps = append(b.steps, step{operation: operation, source: index})
	}
	b.linkSteps()
	for _, s := range b.steps {
		require.Zero(t, s.next)
		require.Zero(t, s.source)
	}
	require.Zero(t, b.steps[0].operation.Flags, "the shared get must return the value")
}
