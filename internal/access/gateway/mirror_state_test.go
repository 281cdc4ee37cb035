package gateway

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// newMirrorUpdate has a put of value for each of keyCount keys, or a delete if value is empty.
func newMirrorUpdate(isSnapshot bool, keyCount int, value string) *watch.PackedUpdate {
	update := &watch.PackedUpdate{Update: watch.Update{IsSnapshot: isSnapshot}}
	for index := range keyCount {
		record := wire.Record{Key: fmt.Appendf(nil, "seat/%05d", index), Value: []byte(value)}
		update.Changes = append(update.Changes, watch.Change{Event: wire.Event{Record: record, IsDelete: value == ""}})
	}
	return update
}

func TestMirrorStateReservesBeforeItBuilds(t *testing.T) {
	memory := budget.New(1<<20, func() int { return 0 })
	state := mirrorState{channel: "c", memory: memory, maxBytes: 512 << 10}
	require.ErrorIs(t, state.applySnapshot(newMirrorUpdate(true, 4000, "sold")), errMirrorTooLarge)
	require.Zero(t, state.entries.Len())
	memory.Add(800 << 10)
	require.ErrorIs(t, state.applySnapshot(newMirrorUpdate(true, 2000, "sold")), errNoMemory)
	require.Zero(t, state.entries.Len())
	memory.Add(-800 << 10)
	require.Zero(t, memory.Used())

	require.NoError(t, state.applySnapshot(newMirrorUpdate(true, 2000, "sold")))
	const bytesPerKey = mirroredKeyOverhead + len(`seat/00000{"kind":"put","key":"seat/00000","value":"sold"}`)
	require.Equal(t, 2000*bytesPerKey, memory.Used())
	memory.Add(600 << 10)
	_, err := state.encodeSnapshot()
	require.ErrorIs(t, err, errNoMemory)
	memory.Add(-600 << 10)

	for _, update := range []*watch.PackedUpdate{newMirrorUpdate(false, 1999, "free"), newMirrorUpdate(false, 1998, "")} {
		message, err := state.applyChanges(update)
		require.NoError(t, err)
		require.Equal(t, state.entries.Len()*bytesPerKey+message.size+pushSlotBytes, memory.Used())
		message.addReceivers(memory, -1)
	}
	snapshot, err := state.encodeSnapshot()
	require.NoError(t, err)
	const document = `{"snapshot":true,"events":[{"kind":"put","key":"seat/01998","value":"free"},` +
		`{"kind":"put","key":"seat/01999","value":"sold"}]}`
	require.Equal(t, encodeMessage("c", []byte(document)).body, snapshot.body)
	snapshot.addReceivers(memory, -1)

	_, err = state.applyChanges(newMirrorUpdate(false, 3600, "sold"))
	require.ErrorIs(t, err, errMirrorTooLarge)
	state.clear()
	require.Zero(t, memory.Used())
}

func TestMirrorFieldsMatchTheJSONEncoder(t *testing.T) {
	for _, text := range []string{"", "é\u2028"} {
		for character := range rune(128) {
			expected, err := json.Marshal(text + string(character))
			require.NoError(t, err)
			require.Equal(t, `,"key":`+string(expected), string(appendField(nil, "key", []byte(text+string(character)))))
		}
	}
}

func TestMirrorBeyondTheLimitIsRefusedAndOthersAreCounted(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	require.NoError(t, clustertest.NewAdmin(t, cluster).CreateFeed(t.Context(), "seats", []byte("seat/"), 0))
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, MemoryBytes: MinMemoryBytes, Timeout: testTimeout})
	writer := dial(t, cluster.RedisAddress)
	for index := range 3 { // JSON takes six bytes for each of these.
		require.Equal(t, "+OK\r\n", writer.runCommand("SET", fmt.Sprint("seat/", index), strings.Repeat("<", 1<<20)))
	}
	c := dial(t, server.Address())
	c.requireReplies("SUBSCRIBE __mirror__:seat/", "-ERR not applied: the mirror exceeds half .*")
	c.requireClosed() // A library that has not awaited the error then subscribes again.
	c = dial(t, server.Address())
	const mirrorCount = 20
	for index := range mirrorCount {
		c.requireReplies(fmt.Sprint("SUBSCRIBE __mirror__:seat/empty/", index), `\*3 \$9 subscribe .*`)
		c.requirePushes(`\*3 \$7 message .*`)
	}
	require.GreaterOrEqual(t, server.budget.Used(), mirrorCount*mirrorOverhead)
	require.NoError(t, c.socket.Close())
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
}
