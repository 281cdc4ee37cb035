package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestHistoryOfLongBoundsIsLimitedInBytes(t *testing.T) {
	t.Parallel()
	const maxBytes = 100 << 10
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	c.processes[c.getStatus().Catalog.Leader].controller.leader.history.maxHistoryBytes = maxBytes
	for index := range 30 {
		c.split(0, fmt.Sprintf("%02d", index)+strings.Repeat("x", 4000))
	}
	c.RunFor(2 * time.Second)
	for _, name := range catalogNames {
		image := c.processes[name].controller.machine.state.Capture()()
		historyBytes := proto.Size(&pb.CatalogImage{History: image.History})
		require.LessOrEqual(t, historyBytes, maxBytes)
		require.Greater(t, historyBytes, maxBytes/2)
		require.GreaterOrEqual(t, len(image.Decisions), 30)
	}
	c.split(2, "m")
	c.waitUntilHealthy()
}
