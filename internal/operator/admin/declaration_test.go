package admin_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// waitForPage waits until the page at path of the named process contains expected.
func (c *loadedCluster) waitForPage(t *testing.T, name, path, expected string) {
	process, err := c.FindProcess(name)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + process.HTTPAddress + path)
		if err != nil {
			return false
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), expected)
	}, stepTimeout, 50*time.Millisecond, "%s of %s lacks %q", path, name, expected)
}

// testDeclareLost stops every process, and starts all but the leaders of the catalog and of each group.
func testDeclareLost(t *testing.T, c *loadedCluster) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	status := c.waitForStatus(ctx, t, hasThreeVoters)
	lostNames := []string{status.Catalog.Leader, status.Groups[0].Leader, status.Groups[1].Leader}
	_, err := c.admin.DeclareLost(ctx, lostNames[1:2], "")
	require.ErrorContains(t, err, "is running")
	_, err = c.admin.DeclareLost(ctx, []string{"unknown"}, "")
	require.ErrorContains(t, err, "no node is named")
	_, err = c.admin.DeclareLost(ctx, nil, "unknown")
	require.ErrorContains(t, err, "no node has the host")

	for _, process := range c.Processes {
		require.NoError(t, c.Kill(process.Name))
	}
	for _, process := range c.Processes {
		if !slices.Contains(lostNames, process.Name) {
			require.NoError(t, c.Restart(process.Name))
		}
	}
	for index, group := range status.ListAllGroups() {
		survivor := group.Replicas[slices.IndexFunc(group.Replicas, func(replica documents.ReplicaStatus) bool {
			return replica.Name != lostNames[index]
		})]
		command := "hollowbrook node declare-lost " + lostNames[index]
		c.waitForPage(t, survivor.Name, "/readyz", command)
		c.waitForPage(t, survivor.Name, "/metrics", `hollowbrook_replica_waits_for_operator{command="`+command)
	}

	declaration, err := c.admin.DeclareLost(ctx, lostNames, "")
	require.NoError(t, err)
	require.Equal(t, admin.Declaration{Nodes: lostNames, Groups: []keyspace.GroupID{0, 1, 2}}, declaration)
	require.NoError(t, c.admin.WaitUntilServing(ctx))
}
