package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestErrorNamesAnEndpointThatIsNoCatalogNode(t *testing.T) {
	suite.RequireFull(t)
	local := clustertest.Start(t, localcluster.Options{Groups: 1})
	node, err := local.FindProcess("node-1-1")
	require.NoError(t, err)
	network, _ := clustertest.NewAdmin(t, local).GetConnection()
	client := admin.New(admin.Config{Endpoints: []string{node.Address}, Network: network, CallTimeout: time.Second})
	defer client.Close()
	require.EventuallyWithT(t, func(collector *assert.CollectT) { // A stalled node causes a timeout instead.
		_, err := client.GetStatus(t.Context())
		require.ErrorContains(collector, err, "runs this release, and that the endpoints name those nodes")
	}, stepTimeout, time.Millisecond)
}
