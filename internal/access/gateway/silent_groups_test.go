package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The keys from "z" on are on a paused group. No step depends on the success of a command within the short timeout.
func TestSilentGroupDelaysNoOtherKey(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const timeout = 200 * time.Millisecond
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: timeout})
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume)
	engine := server.backends[0].Engine
	get := wire.Operation{Opcode: wire.OpGet, Key: []byte("z")}
	require.NoError(t, engine.Submit(&get, server.platform.Monotonic()+time.Hour, func(uint64, *wire.Result, error) {}, 0))
	require.Eventually(t, func() bool {
		duration, isConfirmed := engine.ProbeSilence(get.Key)
		return duration >= timeout && isConfirmed && !engine.MayBeSilent([]byte("a"))
	}, testTimeout, pollInterval)

	// The earlier batch never ends, and always counts as recent.
	for name, blockerKeys := range map[string][]string{"same key": {"z"}, "transaction": {"a", "z"}} {
		c, _ := newUnservedConnection(t, server)
		now := server.platform.Monotonic()
		c.arrivals.restart(now, now+time.Hour)
		c.arrivals.delay = -2 * time.Hour
		blocker := c.pipeline.batch
		if len(blockerKeys) > 1 {
			blocker.transaction = &transaction{}
		}
		for _, key := range blockerKeys {
			blocker.addOperation(&wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}, replyNothing)
		}
		blocker.submitTime = now + time.Hour
		blocker.pendingCount.Store(1)
		c.pipeline.appendToQueue(blocker)
		c.pipeline.recordBusyKeys(blocker)
		c.pipeline.batch.addOperation(&wire.Operation{Opcode: wire.OpDelete, Key: []byte(blockerKeys[0])}, replyNothing)
		timer := time.AfterFunc(testTimeout, blocker.finishOperation)
		c.pipeline.waitForKeys(c.pipeline.batch)
		require.True(t, timer.Stop(), "the connection has waited for the silent group: %s", name)
	}

	isRefused := func(isDelayed bool, commands ...string) bool {
		c, _ := newUnservedConnection(t, server)
		if isDelayed {
			c.arrivals.delay = timeout
		}
		c.pipeline.recordDelay(server.platform.Monotonic() + time.Hour)
		for _, command := range commands {
			runCommand(c, bytes.Fields([]byte(command)))
		}
		server.budget.Add(-c.chargedBytes)
		return bytes.Contains(c.pipeline.batch.literals.Buffer, []byte("-ERR not applied: "+errGroupSilent.Error()))
	}
	for _, commands := range [][]string{{"INCR z"}, {"MGET a z"}, {"EVAL return 1 z"}, {"MULTI", "INCR z", "EXEC"}} {
		require.True(t, isRefused(true, commands...), commands)
		require.False(t, isRefused(false, commands...), "%s delays no other command", commands)
	}
	require.False(t, isRefused(true, "IDEMPOTENT id INCR z"), "a repeat must reach its record")
	applyToGroup(t, cluster, cluster.Resume)
	require.Eventually(t, func() bool { return !isRefused(true, "MGET a z") }, testTimeout, pollInterval)
}
