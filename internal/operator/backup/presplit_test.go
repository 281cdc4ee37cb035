package backup

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestPiecesHaveEqualBytesAndShortBounds(t *testing.T) {
	const recordCount, largeCount = 200_000, 1000
	large := make([]byte, 1<<20)
	newRecord := func(index int) *wire.Record {
		record := &wire.Record{Key: fmt.Appendf(nil, "buyer/%06d@example.com", index)}
		if index < largeCount {
			record.Value = large
		}
		return record
	}
	sample := &keySample{}
	for index := range recordCount {
		sample.addRecord(newRecord(index))
	}
	span := sample.listSpans()[0]
	require.Equal(t, `["buyer/0", "buyer/2")`, span.String())
	cuts := sample.listCuts(span.Start, 4)
	largeCounts := make([]float64, len(cuts))
	for index := range largeCount {
		key := string(newRecord(index).Key)
		largeCounts[sort.Search(len(cuts), func(next int) bool { return string(cuts[next].Key) > key })-1]++
	}
	require.InEpsilonSlice(t, []float64{250, 250, 250, 250}, largeCounts, 0.2)
	for _, cut := range cuts {
		require.NotContains(t, string(cut.Key), "@")
	}
}

func TestImportSpreadsOverAGroupThatHadNoLeaderAtItsStart(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	local := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	target := connectCluster(t, local, client.Config{})
	signalMajority := func(signal func(name string) error) {
		require.NoError(t, errors.Join(signal("node-2-1"), signal("node-2-2")))
	}
	signalMajority(local.Pause)
	require.Eventually(t, func() bool {
		status, err := target.Admin.GetStatus(t.Context())
		return err == nil && status.Groups[1].Leader == ""
	}, time.Minute, 50*time.Millisecond)
	target.Progress = func(line string) {
		if strings.HasPrefix(line, "Validated") {
			signalMajority(local.Resume)
			// A group with a replica that is down ranks behind one that has received a piece.
			require.Eventually(t, func() bool {
				status, err := target.Admin.GetStatus(t.Context())
				return err == nil && status.Groups[1].Leader != "" && !slices.ContainsFunc(status.Groups[1].Replicas,
					func(replica documents.ReplicaStatus) bool { return replica.State != documents.ReplicaVoter })
			}, time.Minute, 50*time.Millisecond)
		}
	}
	importSeats(t, target)
	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Groups[1].RouteCount)
}
