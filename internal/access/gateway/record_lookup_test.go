package gateway

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// addBusyKey makes key busy with an operation that has stalled for an hour, and that is in no queue.
func addBusyKey(c *connection, key string) *batchOperation {
	b := newBatch(c)
	b.addOperation(&wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}, replyValue)
	b.submitTime = -time.Hour
	c.pipeline.recordBusyKeys(b)
	return &b.operations[0]
}

// slowPlatform has a monotonic time that runs 100 times slower from slowStart on, unless that is 0.
type slowPlatform struct {
	platform.Platform
	mutex     sync.Mutex
	slowStart time.Duration
}

func (p *slowPlatform) setSlow(isSlow bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowStart = 0
	if isSlow {
		p.slowStart = p.Platform.Monotonic()
	}
}

func (p *slowPlatform) Monotonic() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slowStart == 0 {
		return p.Platform.Monotonic()
	}
	return p.slowStart + (p.Platform.Monotonic()-p.slowStart)/100
}

// idempotentCommands are repeats with the IDs "old", and first calls with "new".
var idempotentCommands = map[string]string{
	"one key":     "IDEMPOTENT old1 INCR a\r\nIDEMPOTENT old2 GETSET a 5\r\n",
	"transaction": "MULTI\r\nIDEMPOTENT old3 INCR a\r\nSET b 1\r\nEXEC\r\n",
	"large DEL":   "IDEMPOTENT old4 DEL a " + strings.Join(listKeys("k", 200), " ") + "\r\n",
}

// runRefusedCommands runs text on a new connection of server, which has clock, in the state that refusal names.
func runRefusedCommands(t *testing.T, server *Server, clock *slowPlatform, text, refusal string) (replies string) {
	c, _ := newUnservedConnection(t, server)
	switch refusal {
	case "busy key":
		addBusyKey(c, "a")
	case "expired", "expired behind lookups":
		clock.setSlow(true) // The extra time of a lookup does not grow with the timeout.
		defer clock.setSlow(false)
		c.backlog.isCaughtUp = false
		c.arrivals = arrivalClock{client: c.arrivals.client, delay: testTimeout, updateTime: clock.Monotonic()}
		if refusal == "expired behind lookups" {
			c.arrivals.delay += server.getSlowAge()
		}
	}
	runInput(t, c, text)
	return string(c.output.Buffer)
}

func TestRefusedRepeatIsAnsweredFromItsRecord(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	clock := &slowPlatform{Platform: platform.New()}
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, platform: clock})
	observer := dial(t, server.Address())
	runCommands := func(text, refusal string) string { return runRefusedCommands(t, server, clock, text, refusal) }
	for name, commands := range idempotentCommands {
		expected := runCommands(commands, "")
		require.NotContains(t, expected, "ERR")
		observer.requireReplies("SET a 100", ok)
		for _, refusal := range []string{"busy key", "expired", "expired behind lookups"} {
			if name == "large DEL" && refusal == "busy key" { // It waits for all earlier commands.
				continue
			}
			if replies := runCommands(commands, refusal); refusal != "expired behind lookups" {
				assert.Equal(t, expected, replies, "%s, %s", name, refusal)
			}
			require.Contains(t, runCommands(strings.ReplaceAll(commands, "old", "new"), refusal), "ERR not applied: timed out")
			observer.requireReplies("GET a", `\$3 100`)
		}
		require.NotContains(t, runCommands(strings.ReplaceAll(commands, "old", "new"), ""), "ERR")
		require.NotContains(t, observer.runCommand("GET", "a"), "100", "the lookups have stored no record")
	}
}

// No repeat has time for a lookup, for longer than a record lives.
func TestRepeatsThatTimeOutKeepTheirRecords(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	setRetention(t, cluster, time.Second)
	clock := &slowPlatform{Platform: platform.New()}
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, platform: clock})
	observer := dial(t, server.Address())
	expected := map[string]string{}
	for name, commands := range idempotentCommands {
		expected[name] = runRefusedCommands(t, server, clock, commands, "")
	}
	observer.requireReplies("IDEMPOTENT unrepeated INCR c", ":1", "SET a 100", ok)
	for observer.runCommand("IDEMPOTENT", "unrepeated", "INCR", "c") == ":1\r\n" {
		for _, commands := range idempotentCommands {
			runRefusedCommands(t, server, clock, commands, "expired behind lookups")
		}
		time.Sleep(time.Second)
	}
	for name, commands := range idempotentCommands {
		require.Equal(t, expected[name], runRefusedCommands(t, server, clock, commands, ""), name)
	}
	observer.requireReplies("GET a", `\$3 100`)
}

// Every repeat is refused as overloaded, for longer than a record lives.
func TestOverloadedRepeatsKeepTheirRecords(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	setRetention(t, cluster, time.Second)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, server.Address())
	observer.requireReplies("IDEMPOTENT repeated INCR a", ":1", "IDEMPOTENT unrepeated INCR c", ":1")
	c, _ := newUnservedConnection(t, server)
	for observer.runCommand("IDEMPOTENT", "unrepeated", "INCR", "c") == ":1\r\n" {
		repeat := wire.Operation{Opcode: wire.OpIncrement, Key: []byte("a")}
		repeat.IdempotencyKey = []byte("repeated")
		b := newBatch(c)
		b.addOperation(&repeat, replyValue)
		b.operations[0].err = &dispatch.Error{Cause: dispatch.ErrOverloaded}
		b.renewRecords()
		time.Sleep(time.Second)
	}
	observer.requireReplies("IDEMPOTENT repeated INCR a", ":1")
}

func setRetention(t *testing.T, cluster *localcluster.Cluster, retention time.Duration) {
	require.NoError(t, clustertest.NewAdmin(t, cluster).SetRetentions(t.Context(), &retention, nil))
}

// The cluster never answers, so the test finishes the stalled operation and the two lookups, in each order.
func TestKeyIsBusyUntilItsOperationAndLookupsHaveFinished(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	for lastIndex := range 3 {
		c, _ := newUnservedConnection(t, server)
		operations := []*batchOperation{addBusyKey(c, "a")}
		for range 2 {
			c.pipeline.batch = newBatch(c)
			runCommand(c, bytes.Fields([]byte("IDEMPOTENT id INCR a")))
			c.pipeline.batch.submit()
			c.pipeline.recordBusyKeys(c.pipeline.batch)
			operations = append(operations, &c.pipeline.batch.operations[0])
		}
		for offset := range operations {
			require.Equal(t, errKeyBusy, newBatch(c).findRefusal(operations[0], false))
			operations[(lastIndex+1+offset)%len(operations)].isFinished.Store(true)
		}
		require.NoError(t, newBatch(c).findRefusal(operations[0], false))
	}
}

func TestAgeOfALookupExceedsEveryRetention(t *testing.T) {
	require.Greater(t, wire.MaxAttemptAge, wire.MaxIdempotencyRetention)
}
