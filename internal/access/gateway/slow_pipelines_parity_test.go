package gateway

import (
	"fmt"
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
	value := strings.Repeat("v", 1000)
	// The client's send must outlast its timeout, and the gateway and the sockets can buffer over 100 MB.
	largeSets := make([][]string, 200_000)
	for index := range largeSets { // The limit counts the commands of a batch on one key once.
		largeSets[index] = []string{"SET", fmt.Sprint("key:", index%2000), value}
	}
	roundTrips := [][]string{{"INCR", "key:a"}, {"SCAN", "0", "MATCH", "key:*"}}
	var runs sync.WaitGroup
	for name, test := range map[string]struct {
		client   []string
		commands [][]string
	}{
		"round trips of go-redis 8": {clients["go-redis 8"], slices.Repeat(roundTrips, 20_000)},
		"SETs of go-redis 8":        {clients["go-redis 8"], largeSets[:30_000]},
		"SETs of redis.asyncio":     {asyncClient, largeSets},
	} {
		runs.Go(func() {
			t.Run(name, func(t *testing.T) {
				cluster := clustertest.StartInMemory(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 4000})
				_, gateway := resendTrigger{commands: test.commands}.compareServers(t, test.client, cluster)
				require.NotEmpty(t, gateway.failure, "the pipeline must time out")
			})
		})
	}
	runs.Wait()
}
