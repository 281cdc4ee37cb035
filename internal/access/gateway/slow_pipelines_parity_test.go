package gateway

import (
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The capacity limit makes each pipeline outlast its client's timeout on any machine.
func TestSlowPipelinesAgainstValkey(t *testing.T) {
	suite.RequireProgram(t, "valkey-server")
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the clients' timeouts need a gateway without the race detector")
	}
	clients := listPipelineClients(t)
	asyncClient := append(slices.Clone(clients["redis-py 8"]), "asyncio")
	largeSet := [][]string{{"SET", "key:large", strings.Repeat("v", 1000)}}
	roundTrips := [][]string{{"INCR", "key:a"}, {"SCAN", "0", "MATCH", "key:*"}}
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 4000})
	var runs sync.WaitGroup
	for name, test := range map[string]struct {
		client   []string
		commands [][]string
	}{
		"round trips of go-redis 8": {clients["go-redis 8"], slices.Repeat(roundTrips, 20_000)},
		"SETs of go-redis 8":        {clients["go-redis 8"], slices.Repeat(largeSet, 40_000)},
		"SETs of redis.asyncio":     {asyncClient, slices.Repeat(largeSet, 130_000)},
	} {
		runs.Go(func() {
			t.Run(name, func(t *testing.T) {
				_, gateway := resendTrigger{commands: test.commands}.compareServers(t, test.client, cluster)
				require.NotEmpty(t, gateway.failure, "the pipeline must time out")
			})
		})
	}
	runs.Wait()
}
