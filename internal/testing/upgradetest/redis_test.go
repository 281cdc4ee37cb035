package upgradetest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// listIdempotentRequests returns a request for each encoding of an idempotent write. Semicolons separate its commands,
// and # stands for its index. The keys a# and z# are on different groups.
func listIdempotentRequests() []string {
	// The intents of absentKeys would exceed their limit with longKey as the anchor, so that DEL stores other records.
	longKey := strings.Repeat("m", wire.MaxKeySize)
	var absentKeys strings.Builder
	for index := range wire.MaxBulkSize / len(longKey) {
		fmt.Fprintf(&absentKeys, " z#/%d", index)
	}
	return []string{
		"IDEMPOTENT id SET a# 5 XX GET EX 1000",
		"IDEMPOTENT id SET a# 5 IFEQ 1 KEEPTTL",
		"IDEMPOTENT id INCRBY a# 2",
		"IDEMPOTENT id INCREX a# BYINT 1 LBOUND 0 UBOUND 9 EX 1000 ENX",
		"IDEMPOTENT id EXPIRE a# 1000 NX",
		"IDEMPOTENT id GETDEL a#",
		"IDEMPOTENT id MSET z# 2 a# 3",
		"IDEMPOTENT id DEL z# a#",
		"IDEMPOTENT id DEL z# a#" + absentKeys.String(),
		"IDEMPOTENT id DEL " + longKey + " a#" + absentKeys.String(),
		"MULTI; GET z#; EXISTS a#; PEXPIRETIME a#; IDEMPOTENT id INCR a#; SETNX z# 2; EXEC",
	}
}

// runRequest returns the reply to the last command of request.
func runRequest(t *testing.T, gateway *redis.Client, request string, index int) string {
	pipeline := gateway.Pipeline()
	var last *redis.Cmd
	for command := range strings.SplitSeq(strings.ReplaceAll(request, "#", fmt.Sprint(index)), ";") {
		var arguments []any
		for argument := range strings.FieldsSeq(command) {
			arguments = append(arguments, argument)
		}
		last = pipeline.Do(t.Context(), arguments...)
	}
	_, err := pipeline.Exec(t.Context())
	require.NoError(t, err, "%.80s", request)
	return fmt.Sprint(last.Val())
}

// An idempotency record has a hash of the operations that the gateway has derived from the command.
func TestRedisWriteOfThePreviousReleaseIsRepeatedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousReleaseCommit)
	current := clustertest.BuildExecutable(t)
	options := localcluster.Options{Executable: previous, Groups: 2, NoAutoSplit: true, GatewayTimeout: waitTimeout / 4}
	c := mixedCluster{clustertest.Start(t, options), t}
	c.run("split", "m", "--to-group", "2")
	gateway := redis.NewClient(&redis.Options{Addr: c.RedisAddress, ReadTimeout: waitTimeout, DisableIdentity: true})
	defer func() { _ = gateway.Close() }()
	requests := listIdempotentRequests()
	firstReplies := make([]string, len(requests))
	for index, request := range requests {
		runRequest(t, gateway, "MSET a# 1 z# 1", index)
		firstReplies[index] = runRequest(t, gateway, request, index)
		runRequest(t, gateway, "MSET a# 7 z# 7", index)
	}
	requireRepeats := func() {
		for index, request := range requests {
			require.Equal(t, firstReplies[index], runRequest(t, gateway, request, index), "%.80s", request)
			require.Equal(t, "[7 7]", runRequest(t, gateway, "MGET a# z#", index), "%.80s", request)
		}
	}

	var nodeNames []string
	for _, process := range c.Processes {
		if process.Role != localcluster.RoleGateway {
			nodeNames = append(nodeNames, process.Name)
			continue
		}
		require.NoError(t, c.Kill(process.Name)) // A shutdown would wait for the client's connection.
		restartProcess(t, c.Cluster, process.Name, current)
		waitUntil(t, "the gateway to be ready", func() bool { return c.readPage(process.Name, "/readyz") != "" })
	}
	requireRepeats()

	c.restart(current, c.Terminate, nodeNames...)
	waitUntil(t, "the next cluster version", func() bool { return getClusterVersion(t, c.Cluster) == version.MaxCluster })
	c.run("move", "z", "--to-group", "1")
	requireRepeats()
}
