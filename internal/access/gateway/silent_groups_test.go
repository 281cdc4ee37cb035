package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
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

// twoCorePlatform gives a gateway two engines.
type twoCorePlatform struct{ platform.Platform }

func (twoCorePlatform) CoreCount() int { return 2 }

// One engine has sent nothing to the paused group when a script on it arrives, whose timeout is an hour.
func TestScriptOnAGroupThatAnotherEngineFindsSilentDelaysNoOtherScript(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{
		Endpoints: cluster.Endpoints, Timeout: time.Hour, platform: twoCorePlatform{platform.New()},
	})
	clients := []*rawClient{dial(t, server.Address()), dial(t, server.Address())}
	for _, client := range clients {
		client.requireReplies("SET stock 0", `\+OK`, "GET z", `\$-1`)
	}
	applyToGroup(t, cluster, cluster.Pause)
	defer applyToGroup(t, cluster, cluster.Resume)
	get := wire.Operation{Opcode: wire.OpGet, Key: []byte("z")}
	informed := server.backends[1].Engine // Connection IDs count from 1, so this serves clients[0].
	uninformed := server.backends[0].Engine
	deadline := server.platform.Monotonic() + time.Hour
	require.NoError(t, informed.Submit(&get, deadline, func(uint64, *wire.Result, error) {}, 0))
	require.Eventually(t, func() bool {
		duration, _ := informed.ProbeSilence(get.Key)
		return duration >= minSharedSilence
	}, testTimeout, pollInterval)

	const source = "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])"
	clients[1].writeText(encodeCommands([]string{"EVAL", source, "2", "stock", "z"}))
	require.Eventually(t, func() bool { return uninformed.MayBeSilent(get.Key) }, testTimeout, pollInterval)
	require.Equal(t, ":1\r\n", clients[0].runCommand("EVAL", source, "2", "stock", "buyer"))
}
