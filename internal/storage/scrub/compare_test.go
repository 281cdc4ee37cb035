package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

func TestOnlyASingleOutlierBesideTwoHealthyVotersIsErased(t *testing.T) {
	const none = 0
	for name, test := range map[string]struct {
		hashes          []uint64
		change          func(answers []answer)
		expectedOutcome outcome
		expectedOutlier uint64
	}{
		"equal":             {[]uint64{1, 1, 1}, nil, agreement, none},
		"first differs":     {[]uint64{2, 1, 1}, nil, mismatch, 1},
		"last differs":      {[]uint64{1, 1, 2}, nil, mismatch, 3},
		"all differ":        {[]uint64{1, 2, 3}, nil, mismatch, none},
		"two replicas":      {[]uint64{1, 2}, nil, mismatch, none},
		"two against two":   {[]uint64{1, 1, 2, 2}, nil, mismatch, none},
		"unhealthy witness": {[]uint64{1, 1, 2}, func(a []answer) { a[0].isHealthyVoter = false }, mismatch, none},
		"learner differs":   {[]uint64{1, 1, 2}, func(a []answer) { a[2].isHealthyVoter = false }, mismatch, 3},
		"another end":       {[]uint64{1, 1, 2}, func(a []answer) { a[2].digest.End = []byte("k") }, unequalEnds, none},
		"another version":   {[]uint64{1, 1, 2}, func(a []answer) { a[2].digest.Version++ }, unequalVersions, none},
	} {
		var answers []answer
		for index, hash := range test.hashes {
			member := &pb.Member{ReplicaId: uint64(index + 1)}
			answers = append(answers, answer{member: member, isHealthyVoter: true, digest: &pb.Digest{Hash: hash}})
		}
		if test.change != nil {
			test.change(answers)
		}
		result := compareDigests(answers)
		require.Equal(t, test.expectedOutcome, result.outcome, name)
		if test.expectedOutlier == none {
			require.Nil(t, result.outlier, name)
		} else {
			require.Equal(t, test.expectedOutlier, result.outlier.member.GetReplicaId(), name)
		}
	}
}

func TestLargeStoreIsReadInADay(t *testing.T) {
	const storeBytes = 60 << 30
	for _, roundFactor := range []int{1, 2, 3} { // Rounds are repeated, and tables are smaller than their records.
		var passTime time.Duration
		for count := range roundFactor * storeBytes / store.ScrubBytes {
			passTime += shortenInterval(getRoundInterval(storeBytes), storeBytes, count)
		}
		require.Less(t, passTime, 24*time.Hour)
		require.Greater(t, passTime, 15*time.Hour)
	}
	require.Equal(t, maxRoundInterval, getRoundInterval(0))
}
