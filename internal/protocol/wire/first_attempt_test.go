package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// Release 0.2.0 cannot decode the time, and needs the age.
func TestRemovalOfTheFirstAttemptTimeKeepsTheAge(t *testing.T) {
	operation := Operation{Opcode: OpDelete, Key: []byte("key"), Options: Options{IdempotencyKey: []byte("id")}}
	operation.SetAttemptAge(time.Minute)
	expected := operation.Append(nil)
	operation.SetFirstAttempt(1_800_000_000_000, time.Minute)
	var decoded Operation
	_, err := decoded.Decode(operation.Append(nil))
	require.NoError(t, err)
	require.Equal(t, operation.Options, decoded.Options)
	require.Equal(t, expected, RemoveUnsupportedOptions(operation.Append(nil), version.Cluster3))
	require.Equal(t, expected, RemoveUnsupportedOptions(expected, version.Cluster3))
}
