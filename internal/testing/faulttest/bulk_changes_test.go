//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestBulkReadWithoutLocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, bulkFixture){
		"a write before each of the first operations": testWritesBeforeFirstOperations,
		"a commit without its finish":                 testCommitWithoutFinish,
		"a key that moves to another group":           testWriteAfterAMove,
		"a new leader":                                testWriteAfterAFailover,
		"expiry between gets":                         testExpiryBetweenTrackedGets,
		"a write after an expiry":                     testExpiryBeforeAWrite,
		"a slow network":                              testSlowNetworkTakesLocks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, clusterOptions{seed: 1}).newBulkFixture()
			f.tracksChanges = true
			test(t, f)
			f.cluster.pollUntil(f.cluster.describeTransactionState)
		})
	}
}

// readAroundAction reads first and then last. action runs before the first get of last.
func (f bulkFixture) readAroundAction(first, last string, action func()) []string {
	action = sync.OnceFunc(action)
	return f.readValues([]string{first, last}, newSerialScript(func(operation *wire.Operation) {
		require.Equal(f.cluster.t, wire.OpGet, operation.Opcode)
		if string(operation.Key) == last {
			action()
		}
	}))
}

// One of two keys exists at any time.
func testWritesBeforeFirstOperations(t *testing.T, f bulkFixture) {
	keys := []string{"e", "ze"}
	for maxWriteCount := range 8 {
		writeCount := 0
		f.write(newPut(keys[0], "ticket"), wire.Operation{Opcode: wire.OpDelete, Key: []byte(keys[1])})
		values := f.readValues(keys, newSerialScript(func(*wire.Operation) {
			if writeCount < maxWriteCount {
				f.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte(keys[writeCount%2])},
					newPut(keys[1-writeCount%2], "ticket"))
				writeCount++
			}
		}))
		require.ElementsMatch(t, []string{"ticket", "-"}, values)
	}
}

// The first key has only an intent when the second one has its new value.
func testCommitWithoutFinish(t *testing.T, f bulkFixture) {
	id := wire.TransactionID{StartTime: f.writer.engine.GetClusterTime(), Random: 1}
	newOperation := func(opcode wire.Opcode, key string, body wire.Transaction) wire.Operation {
		step := newPut(key, "1")
		body.ID = id
		body.Steps = step.Append(nil)
		return wire.Operation{Opcode: opcode, Key: step.Key, Value: body.Append(nil)}
	}
	run := func(operation wire.Operation) {
		var status wire.Status
		deadline := f.writer.process.Monotonic() + time.Second
		setStatus := func(_ uint64, result *wire.Result, _ error) { status = result.Status }
		require.NoError(t, f.writer.engine.Submit(&operation, deadline, setStatus, 0))
		f.cluster.waitUntil("a round of the transaction", func() bool { return status == wire.StatusOK })
	}
	require.Equal(t, []string{"1", "1"}, f.readAroundAction("c", "zc", func() {
		run(newOperation(wire.OpPrepare, "c", wire.Transaction{Anchor: []byte("zc")}))
		run(newOperation(wire.OpCommit, "zc", wire.Transaction{Participants: wire.AppendBytes(nil, []byte("c"))}))
	}))
}

// The first group keeps the lowest key, so it still answers the query for its writes.
func testWriteAfterAMove(t *testing.T, f bulkFixture) {
	moveAndWrite := sync.OnceFunc(func() {
		f.cluster.operator.finishChange(newSplit(newCut("m", targetGroup)))
		f.write(newPut("m", "1"), newPut("zm", "1"))
	})
	values := f.readValues([]string{"a", "m", "zm"}, newSerialScript(func(operation *wire.Operation) {
		if string(operation.Key) == "zm" {
			moveAndWrite()
		}
	}))
	require.Equal(t, []string{"-", "1", "1"}, values)
}

func testWriteAfterAFailover(t *testing.T, f bulkFixture) {
	require.Equal(t, []string{"1", "1"}, f.readAroundAction("f", "zf", func() {
		leader := f.cluster.waitForLeader(sourceGroup)
		leader.kill()
		f.write(newPut("f", "1"), newPut("zf", "1"))
		leader.start()
	}))
}

func testExpiryBetweenTrackedGets(t *testing.T, f bulkFixture) {
	require.Equal(t, []string{"-", "-"}, f.readExpiringKeys("g", wire.OpGet, wire.OpGet))
}

func testExpiryBeforeAWrite(t *testing.T, f bulkFixture) {
	const ttl = 100 * time.Millisecond
	f.write(newExpiringPut("hold", "alice", ttl))
	require.Equal(t, []string{"-", "bob"}, f.readAroundAction("hold", "zsold", func() {
		f.cluster.runFor(ttl)
		require.False(t, f.write(newGet("hold"))[0].Found)
		f.write(newPut("zsold", "bob"))
	}))
}

// No round finds the keys unchanged, and each is too slow for a pause.
func testSlowNetworkTakesLocks(t *testing.T, f bulkFixture) {
	f.cluster.world.MinLatency = 10 * time.Millisecond
	f.cluster.world.MaxLatency = 11 * time.Millisecond
	testWriteBeforeEachGet(t, f)
}

// Each checkout sells a seat on each of two groups, and with hasCounter also counts itself.
func TestLargeReadsDelayNoCheckout(t *testing.T) {
	t.Parallel()
	const seatCount, readerCount, checkoutInterval = 4000, 3, time.Millisecond
	for _, hasCounter := range []bool{false, true} {
		t.Run(fmt.Sprint("counter=", hasCounter), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			f := c.newBulkFixture()
			f.tracksChanges = true
			left := formatKeys("seat", seatCount/2)
			right := formatKeys("zseat", seatCount/2)
			var latencies []time.Duration
			for index := range left {
				operations := []wire.Operation{newPut(left[index], "sold"), newPut(right[index], "sold")}
				if hasCounter {
					operations = append(operations, newIncrement("count"))
				}
				c.world.After(time.Duration(index)*checkoutInterval, func() {
					startTime := c.world.Now()
					transaction := coordinator.Transaction{Operations: operations}
					f.writer.submitUnrecorded(transaction, time.Second, func(outcome *transactionOutcome) {
						require.NoError(t, outcome.err)
						latencies = append(latencies, c.world.Now()-startTime)
					})
				})
			}
			readCount := 0
			var startRead func()
			startRead = func() {
				minSoldCount := len(latencies)
				f.startRead(slices.Concat(left, right, []string{"count"}), true, func(outcome *bulkOutcome) {
					require.NoError(t, outcome.Err)
					require.Equal(t, outcome.values[:len(left)], outcome.values[len(left):seatCount])
					count := outcome.values[seatCount]
					soldCount := len(slices.DeleteFunc(outcome.values, func(value string) bool { return value != "sold" })) / 2
					require.GreaterOrEqual(t, soldCount, minSoldCount)
					require.True(t, !hasCounter || soldCount == 0 || count == strconv.Itoa(soldCount))
					if len(latencies) < len(left) {
						readCount++
						startRead()
					}
				})
			}
			for range readerCount {
				startRead()
			}
			c.waitUntil("the checkouts", func() bool { return len(latencies) == len(left) && len(f.pending) == 0 })
			require.Less(t, slices.Max(latencies), 50*time.Millisecond)
			require.Greater(t, readCount, 10*readerCount)
			t.Logf("%d reads; the slowest checkout took %s", readCount, slices.Max(latencies))
		})
	}
}
