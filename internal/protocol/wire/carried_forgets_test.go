package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

func TestForgottenIDsNeedACommitWithParticipants(t *testing.T) {
	id := TransactionID{StartTime: 1, Random: 2}
	newOperation := func(opcode Opcode, participants, forgottenIDs []byte) *Operation {
		transaction := Transaction{ID: id, Participants: participants, ForgottenIDs: forgottenIDs}
		return &Operation{Opcode: opcode, Value: transaction.Append(nil)}
	}
	participants := AppendBytes(nil, []byte("buyer"))
	valid := newOperation(OpCommit, participants, bytes.Repeat(id.Append(nil), MaxCarriedForgetCount))
	require.NoError(t, valid.Validate())
	require.True(t, CarriesForgets(valid.Append(nil)))
	require.EqualValues(t, version.CarriedForgets, valid.GetMinClusterVersion())
	for _, invalid := range []*Operation{
		newOperation(OpCommit, nil, id.Append(nil)),
		newOperation(OpFinish, participants, id.Append(nil)),
		newOperation(OpCommit, participants, id.Append(nil)[:3]),
		newOperation(OpCommit, participants, bytes.Repeat(id.Append(nil), MaxCarriedForgetCount+1)),
	} {
		require.ErrorIs(t, invalid.Validate(), ErrInvalidOperation)
	}
}
