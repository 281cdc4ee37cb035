package controller

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestConcurrentStatusCallsShareOneDocument(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	service := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader.status
	replyCounts := map[*pb.AdminDocument]int{}
	for range 2 {
		for range 200 {
			service.serveStatus(&pb.AdminQuery{}, func(document *pb.AdminDocument, err error) {
				require.NoError(t, err)
				replyCounts[document]++
			})
		}
		c.RunFor(time.Millisecond)
	}
	require.Len(t, replyCounts, 2, "a call must not get a document that precedes it")
	for _, count := range replyCounts {
		require.Equal(t, 200, count)
	}
}

func TestLargeStatusIsCompressedOnlyIfTheCallerAcceptsIt(t *testing.T) {
	t.Parallel()
	const spareCount = 300
	c := newCluster(t, 1, nil)
	for index := range spareCount {
		name := fmt.Sprint("spare", index)
		mustCall(c, api.RegisterNode, &pb.RegisterNodeRequest{
			Node: &pb.NodeRecord{Name: name, Address: name, Host: name}, MaxClusterVersion: version.MaxCluster,
		})
	}
	plain := mustCall(c, api.GetStatus, &pb.AdminQuery{})
	require.Empty(t, plain.CompressedJson)
	compressed := mustCall(c, api.GetStatus, &pb.AdminQuery{AcceptsCompression: true})
	require.Empty(t, compressed.Json)
	require.Less(t, 5*len(compressed.CompressedJson), len(plain.Json))
	for _, document := range []*pb.AdminDocument{plain, compressed} {
		encoded, err := document.Decompress()
		require.NoError(t, err)
		var status documents.Status
		require.NoError(t, json.Unmarshal(encoded, &status))
		require.GreaterOrEqual(t, len(status.Spares), spareCount)
	}
}
