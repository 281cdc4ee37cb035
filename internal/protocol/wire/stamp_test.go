package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStampLimitFollowsTheTime(t *testing.T) {
	const now = 1_800_000_000_000
	highest := GetTimeStamp(now) + maxStampLead
	for _, test := range []struct {
		stamp      Stamp
		now        int64
		isAccepted bool
	}{
		{highest, now, true}, {highest + 1, now, false}, {highest + 1, now + 1, true}, {math.MaxUint64, math.MaxInt64, false},
	} {
		_, isAccepted := test.stamp.Limit(test.now, true)
		require.Equal(t, test.isAccepted, isAccepted, "%+v", test)
	}
	limited, isAccepted := Stamp(math.MaxUint64).Limit(now, false)
	require.True(t, isAccepted)
	require.Equal(t, GetTimeStamp(now+MaxReadRoleStampLead.Milliseconds()), limited)
}

func TestStampsSurviveEncoding(t *testing.T) {
	const stamp = 1 << 60
	var request Request
	_, err := request.Decode((&Request{Stamp: stamp}).Append(nil))
	require.NoError(t, err)
	var response Response
	_, err = response.Decode((&Response{Stamp: stamp}).Append(nil))
	require.NoError(t, err)
	body := Transaction{ID: TransactionID{StartTime: 1}, CommitTime: 1, CommitStamp: stamp}
	finish := Operation{Opcode: OpFinish, Value: body.Append(nil)}
	require.NoError(t, finish.Validate())
	require.Equal(t, [3]Stamp{stamp, stamp, stamp},
		[3]Stamp{request.Stamp, response.Stamp, finish.GetTransaction().CommitStamp})

	require.NotZero(t, finish.GetMinClusterVersion())
	finish.RemoveCommitStamp()
	require.Zero(t, finish.GetMinClusterVersion())
}
