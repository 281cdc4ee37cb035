package datapath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// The test erases the steps after the chain's decode, so a later pass over them finds none. It must not be parallel,
// because it disables the invariant that would detect the erasure.
func TestAdmissionDoesNotDecodeTheStepsOfAChainAgain(t *testing.T) {
	invariants.Enabled = false
	t.Cleanup(func() { invariants.Enabled = true })
	const stepCount = 1000
	var transaction wire.Transaction
	for index := range uint64(stepCount) {
		step := newPut("a", "1")
		step.Sequence = index
		step.OmitsWrites = true
		transaction.Steps = step.Append(transaction.Steps)
	}
	commit := wire.Operation{Opcode: wire.OpCommit, Key: []byte("a"), Value: transaction.Append(nil)}
	var decoded operationChain
	require.NoError(t, decoded.decode(commit.Append(nil)))
	clear(decoded.first.GetTransaction().Steps)

	require.EqualValues(t, version.MergedWrites, decoded.first.GetMinClusterVersion())
	require.Equal(t, sampler.EstimateOperationCost(&commit), sampler.EstimateOperationCost(&decoded.first))

	l := newOwner(t)
	c := l.connectAs(&pb.User{Role: pb.User_WRITE, Rate: stepCount / 2})
	require.Equal(t, wire.StatusOK, c.run(newGet("a")).Status) // The dispatcher keeps the login of this request.
	d := &l.server.dispatcher
	require.True(t, d.admitByRate(&decoded))
	require.False(t, d.admitByRate(&decoded), "the first call has used the rate of two seconds")
}
