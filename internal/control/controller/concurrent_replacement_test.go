package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The catalog commits nothing until it has planned both requests, so both first select the same spare.
func TestSimultaneousReplacementsGetDifferentSpares(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.start("first-a", "second-a")
	c.RunFor(time.Second)
	setLogsStalled := func(isStalled bool) {
		for _, name := range []string{"catalog-a", "catalog-b", "catalog-c"} {
			c.processes[name].SetStalled("log", isStalled)
		}
	}
	setLogsStalled(true)
	var failures []error
	for index, name := range []string{"n1a", "n2a"} {
		request := &pb.ReplaceNodeRequest{RequestId: uint64(1000 + index), Name: name}
		rpc.CallGroup(c.catalog, api.ReplaceNode, request, 10*time.Second, func(_ *pb.CommandResult, err error) {
			failures = append(failures, err)
		})
	}
	c.RunFor(20 * time.Millisecond)
	setLogsStalled(false)
	c.RunFor(5 * time.Second)
	require.Equal(t, []error{nil, nil}, failures)
	status := c.waitUntilHealthy()
	require.ElementsMatch(t, []string{"first-a", "second-a"},
		[]string{listMemberNames(status, 1)[0], listMemberNames(status, 2)[0]})
}
