package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// startTwoGroups starts a cluster whose group 2 has the keys from "z" on.
func startTwoGroups(t *testing.T) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{{Key: []byte("z"), Group: 2}})
	require.NoError(t, err)
	return cluster
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// serialSender runs each operation to its end, after beforeOperation. The get of a key that ends with "!" returns no
// absence, as on a node of release 0.1.0, so such a key is locked if it is absent. It passes on the operations on
// [listUnlockableKeys], which no test writes.
type serialSender struct {
	operationSender
	beforeOperation func(operation *wire.Operation)
}

func (s serialSender) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	if len(operation.Key) >= unlockableKeySize {
		return s.operationSender.Submit(operation, deadline, callback, token)
	}
	s.beforeOperation(operation)
	if operation.Opcode == wire.OpGet && strings.HasSuffix(string(operation.Key), "!") {
		operation.Flags &^= wire.FlagReturnAbsence | wire.FlagLockHolder
	}
	done := make(chan struct{})
	err := s.operationSender.Submit(operation, deadline, func(token uint64, result *wire.Result, err error) {
		callback(token, result, err)
		close(done)
	}, token)
	if err == nil {
		<-done
	}
	return err
}

// closedSender refuses every operation.
type closedSender struct{}

func (closedSender) Submit(*wire.Operation, time.Duration, dispatch.Callback, uint64) error {
	return &dispatch.Error{Cause: dispatch.ErrClosed}
}

// newSerialRead returns a large read of keys that has a serialSender.
func newSerialRead(server *Server, keys []string, beforeOperation func(*wire.Operation)) *largeRead {
	b := newConnection(server, nil, nil, 0).pipeline.batch
	b.transaction = &transaction{isLargeRead: true}
	for _, key := range keys {
		b.addStep(&wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}, replyValue)
	}
	read := newLargeRead(b, server.platform.Monotonic()+testTimeout)
	read.sender = serialSender{read.sender, beforeOperation}
	return read
}

func readSerially(t *testing.T, server *Server, keys []string, beforeOperation func(*wire.Operation)) []string {
	return readValues(t, newSerialRead(server, keys, beforeOperation))
}

// readValues runs read, and returns its values, with "-" for an absent one.
func readValues(t *testing.T, read *largeRead) (values []string) {
	require.NoError(t, read.readSnapshot())
	for _, record := range read.records {
		values = append(values, "-")
		if record.result.Found {
			values[len(values)-1] = string(record.result.Value)
		}
	}
	read.batch.reset()
	return values
}

func TestLargeRead(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	for name, test := range map[string]func(*testing.T, *Server){
		"beside MSET": testLargeReadBesideWrites, "a write before each get": testWriteBeforeEachGet,
		"a key that moves": testKeyThatMoves, "lost locks": testLostLocks, "equal expiries": testEqualExpiries,
		"a key that is saved from its expiry": testKeySavedFromExpiry,
		"more keys than locks":                testMoreKeysThanLocks,
		"absent keys":                         testAbsentKeysNeedNoLock,
		"writes among too many":               testWritesAmongTooManyKeys,
		"no instant":                          testReadWithoutInstantFails,
		"too many changes at once":            testChangedKeysAreReadAgain,
		"a slow group":                        testSlowGroupGetsNoNeedlessLocks,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
	require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
}

func testLargeReadBesideWrites(t *testing.T, server *Server) {
	reader := dial(t, server.Address())
	writer := dial(t, server.Address())
	largeKeys := listKeys("large", 5)
	for _, key := range largeKeys {
		require.Equal(t, "+OK\r\n", writer.runCommand("SET", key, strings.Repeat("x", wire.MaxValueSize)))
	}
	writer.requireReplies("MSET a 0 z 0", ok)
	var isDone atomic.Bool
	var writing sync.WaitGroup
	defer writing.Wait()
	defer isDone.Store(true)
	writing.Go(func() {
		for value := 0; !isDone.Load(); value++ {
			writer.requireReplies(fmt.Sprint("MSET a ", value, " z ", value, " b 1 zb 1"), ok, "DEL b zb", ":2")
		}
	})
	for round := range 60 {
		others := listKeys("absent", 2*wire.MaxTransactionKeyCount+round)
		require.Regexp(t, "^:[02]\r", reader.runCommand(slices.Concat([]string{"EXISTS", "b"}, others, []string{"zb"})...))
		if round%10 == 0 {
			others = largeKeys
		}
		lines := strings.Fields(reader.runCommand(slices.Concat([]string{"MGET", "a"}, others, []string{"z"})...))
		require.Equal(t, lines[2], lines[len(lines)-1])
	}
}

// The writes go on for as long as the keys are not locked.
func testWriteBeforeEachGet(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	writer.requireReplies("MSET c 0 d 0 zc 0", ok)
	isLocked := false
	writeCount := 0
	values := readSerially(t, server, []string{"c", "d", "zc"}, func(operation *wire.Operation) {
		isLocked = isLocked || operation.Opcode == wire.OpPrepare
		if !isLocked {
			writeCount++
			writer.requireReplies(fmt.Sprintf("MSET c %d d %[1]d zc %[1]d", writeCount), ok)
		}
	})
	require.Equal(t, slices.Repeat([]string{fmt.Sprint(writeCount)}, 3), values)
}

// readMovingKey reads two keys, of which one exists at any time, and absentKeys. Each get finds its key absent.
func readMovingKey(t *testing.T, server *Server, key string, absentKeys []string) (values []string) {
	writer := dial(t, server.Address())
	writer.requireReplies("SET "+key+" ticket", ok)
	others := map[string]string{key: "z" + key, "z" + key: key}
	isLocked := false
	return readSerially(t, server, append([]string{key, "z" + key}, absentKeys...), func(operation *wire.Operation) {
		isLocked = isLocked || operation.Opcode == wire.OpPrepare
		if other := others[string(operation.Key)]; other != "" && !isLocked {
			writer.requireReplies("RENAME "+string(operation.Key)+" "+other, ok)
		}
	})
}

const unlockableKeySize = 4000

// listUnlockableKeys returns absent keys whose locks exceed maxLockBytes.
func listUnlockableKeys() []string {
	return listKeys(strings.Repeat("k", unlockableKeySize), maxLockBytes/unlockableKeySize/2)
}

func testKeyThatMoves(t *testing.T, server *Server) {
	require.Contains(t, readMovingKey(t, server, "e", nil), "ticket")
	require.Contains(t, readMovingKey(t, server, "e!", nil), "ticket")
	require.Contains(t, readMovingKey(t, server, "h", listUnlockableKeys()), "ticket")
}

// Other keys are deleted meanwhile. A change of leader or routes does cause locks, so a few attempts may have them.
func testAbsentKeysNeedNoLock(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	hasLocked := true
	for attempt := 0; attempt < 5 && hasLocked; attempt++ {
		hasLocked = false
		readSerially(t, server, []string{"absent", "zabsent"}, func(operation *wire.Operation) {
			hasLocked = hasLocked || operation.Opcode != wire.OpGet
			writer.requireReplies("MSET other 1 zother 1", ok, "DEL other zother", ":2")
		})
	}
	require.False(t, hasLocked)
}

// Before each lock of the key "j", a write changes it together with a key that has not changed so far. A read that
// cannot lock all keys needs an attempt after the last write.
func testWritesAmongTooManyKeys(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	for limit, maxWriteCount := range map[int]int{wire.MaxBulkSize: 100, maxLockBytes: 3 * maxChangeCount} {
		partners := listKeys(fmt.Sprint("partner", limit, "/"), maxWriteCount)
		writeCount := 0
		read := newSerialRead(server, slices.Concat([]string{"j"}, partners, listUnlockableKeys()),
			func(operation *wire.Operation) {
				isFirstRead := writeCount == 0 && string(operation.Key) == partners[1]
				isLock := operation.Opcode == wire.OpPrepare && string(operation.Key) == "j"
				if isFirstRead || isLock && writeCount < maxWriteCount {
					writer.requireReplies(fmt.Sprintf("MSET j %d %s %[1]d", writeCount, partners[writeCount]), ok)
					writeCount++
				}
			})
		read.maxLockBytes = limit
		values := readValues(t, read)
		require.Contains(t, values[1:], values[0], "the reply has half of an MSET")
	}
}

// Both keys change once, between their first reads, and cannot be locked.
func testChangedKeysAreReadAgain(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	write := sync.OnceFunc(func() { writer.requireReplies("MSET m 1 zm 1", ok) })
	read := newSerialRead(server, []string{"m", "zm"}, func(operation *wire.Operation) {
		if string(operation.Key) == "zm" {
			write()
		}
	})
	read.maxLockBytes = 0
	require.Equal(t, []string{"1", "1"}, readValues(t, read))
}

// The absent keys have no absence and cannot be locked, so nothing shows that they were absent together.
func testReadWithoutInstantFails(t *testing.T, server *Server) {
	getCount := 0
	var read *largeRead
	read = newSerialRead(server, []string{"l!", "zl!"}, func(*wire.Operation) {
		getCount++
		if getCount == 20 {
			read.deadline = server.platform.Monotonic()
			read.maxDeadline = read.deadline
		}
	})
	read.maxLockBytes = 0
	require.ErrorIs(t, read.readSnapshot(), dispatch.ErrTimeout)
	read.batch.reset()
}

// The write waits until the leader has ended the lock of the first key.
func testLostLocks(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	write := sync.OnceFunc(func() { writer.requireReplies("MSET f! 1 zf! 1", ok) })
	read := newSerialRead(server, []string{"f!", "zf!"}, func(operation *wire.Operation) {
		if operation.Opcode == wire.OpPrepare && string(operation.Key) == "zf!" {
			write()
		}
	})
	read.renewalSender = closedSender{}
	require.Equal(t, []string{"1", "1"}, readValues(t, read))
}

// The keys expire between their locks, unless the machine is so slow that they do before.
func testEqualExpiries(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	write := sync.OnceFunc(func() {
		writer.requireReplies("MULTI", ok, "SET g! 1 PX 100", queued, "SET zg! 1 PX 100", queued, "EXEC", `\*2 .*`)
	})
	values := readSerially(t, server, []string{"g!", "zg!"}, func(operation *wire.Operation) {
		if operation.Opcode == wire.OpPrepare {
			write()
		}
		isLast := operation.Opcode == wire.OpPrepare && string(operation.Key) == "zg!"
		for isLast && writer.runCommand("EXISTS", "zg!") != ":0\r\n" {
			time.Sleep(time.Millisecond)
		}
	})
	require.Equal(t, []string{"-", "-"}, values)
}

// aheadSender reports the prepares of key with a time that is an hour ahead.
type aheadSender struct {
	operationSender
	key string
}

func (s aheadSender) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	isAhead := operation.Opcode == wire.OpPrepare && string(operation.Key) == s.key
	return s.operationSender.Submit(operation, deadline, func(token uint64, result *wire.Result, err error) {
		var prepared wire.TransactionResult
		if isAhead && err == nil && result.Status == wire.StatusOK && prepared.Decode(result.Value) == nil {
			prepared.Time += time.Hour.Milliseconds()
			result = &wire.Result{Status: result.Status, Value: prepared.Append(nil)}
		}
		callback(token, result, err)
	}, token)
}

// The key is due by the time of the other group, but not by that of its own. It is saved once its lock has ended.
func testKeySavedFromExpiry(t *testing.T, server *Server) {
	writer := dial(t, server.Address())
	writer.requireReplies("SET i alice EX 1800", ok)
	save := sync.OnceFunc(func() { writer.requireReplies("PERSIST i", ":1") })
	isReleased := false
	read := newSerialRead(server, []string{"i", "zi!"}, func(operation *wire.Operation) {
		if isReleased {
			save()
		}
		isReleased = isReleased || operation.Opcode == wire.OpFinish && string(operation.Key) == "i"
	})
	read.sender = aheadSender{read.sender, "zi!"}
	require.Equal(t, []string{"alice", "-"}, readValues(t, read))
}

func testMoreKeysThanLocks(t *testing.T, server *Server) {
	c := dial(t, server.Address())
	keys := listKeys("many", 2*maxLockBytes/lockOverhead)
	c.requireReplies("SET many0 1", ok)
	expected := fmt.Sprintf("*%d\r\n$1\r\n1\r\n%s", len(keys), strings.Repeat("$-1\r\n", len(keys)-1))
	requireLargeReply(t, expected, c.runCommand(append([]string{"MGET"}, keys...)...))
}

// One key changes, and the check takes over an eighth of the remaining time, as it does on an overloaded group.
func testSlowGroupGetsNoNeedlessLocks(t *testing.T, server *Server) {
	const checkTime = 2 * time.Second
	writer := dial(t, server.Address())
	keys := listKeys("slow/", 4)
	operationCount := 0
	var violation error
	var read *largeRead
	read = newSerialRead(server, keys, func(operation *wire.Operation) {
		if operation.Opcode == wire.OpPrepare && string(operation.Key) != keys[0] {
			violation = fmt.Errorf("the read locked the unchanged key %q", operation.Key)
		} else if operation.Opcode == wire.OpGet {
			operationCount++
			if operationCount == len(keys)+1 {
				writer.requireReplies("SET "+keys[0]+" 1", ok)
				time.Sleep(checkTime)
				read.deadline = server.platform.Monotonic() + (lockCostFactor-1)*checkTime
			}
		}
	})
	require.Equal(t, []string{"1", "-", "-", "-"}, readValues(t, read))
	knownbug.ExpectFailure(t, "large-reads-overload-slow-group", "locked the unchanged key", violation)
}
