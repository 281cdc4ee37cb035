//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestBulkRead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, bulkFixture){
		"a write before each get":             testWriteBeforeEachGet,
		"a key that moves":                    testKeyThatMoves,
		"absent keys":                         testAbsentKeysNeedNoLock,
		"writes among too many":               testWritesAmongTooManyKeys,
		"too many changes at once":            testChangedKeysAreReadAgain,
		"no instant":                          testReadWithoutInstantFails,
		"lost locks":                          testReadAfterLostLocks,
		"expiry between locks":                testKeysExpireBetweenTheirLocks,
		"expiry between gets":                 testKeysExpireBetweenTheirGets,
		"expiry under its own lock":           testReadDoesNotWaitForItsOwnLock,
		"a key that is saved from its expiry": testKeySavedFromExpiry,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, clusterOptions{seed: 1}).newBulkFixture()
			test(t, f)
			f.cluster.pollUntil(f.cluster.describeTransactionState)
		})
	}
}

// newSerialScript returns a serial script with beforeOperation. The get of a key that ends with "!" returns no absence,
// as one that runs in the log, so such a key is locked if it is absent.
func newSerialScript(beforeOperation func(*wire.Operation)) bulkScript {
	return bulkScript{isSerial: true, beforeOperation: func(operation *wire.Operation) bool {
		beforeOperation(operation)
		if strings.HasSuffix(string(operation.Key), "!") {
			operation.Flags &^= wire.FlagReturnAbsence
		}
		return true
	}}
}

func (f bulkFixture) runRead(keys []string, hasReadRole bool, script bulkScript) *bulkOutcome {
	return f.runScript(script, func() *bulkOutcome { return f.startRead(keys, hasReadRole, nil) })
}

func (f bulkFixture) readValues(keys []string, script bulkScript) []string {
	outcome := f.runRead(keys, false, script)
	require.NoError(f.cluster.t, outcome.Err)
	return outcome.values
}

func isOperationOn(operation *wire.Operation, opcode wire.Opcode, key string) bool {
	return operation.Opcode == opcode && string(operation.Key) == key
}

// listUnlockableKeys returns keys whose locks exceed the quota of the read role.
func listUnlockableKeys(suffix string) (keys []string) {
	const keySize = 4000
	for _, key := range formatKeys(strings.Repeat("k", keySize), wire.MaxSmallReadSize/keySize/2) {
		keys = append(keys, key+suffix)
	}
	return keys
}

// The writes go on for as long as the keys are not locked.
func testWriteBeforeEachGet(t *testing.T, f bulkFixture) {
	isLocked := false
	writeCount := 0
	values := f.readValues([]string{"c", "d", "zc"}, newSerialScript(func(operation *wire.Operation) {
		isLocked = isLocked || operation.Opcode == wire.OpPrepare
		if !isLocked {
			writeCount++
			value := fmt.Sprint(writeCount)
			f.write(newPut("c", value), newPut("d", value), newPut("zc", value))
		}
	}))
	require.Equal(t, slices.Repeat([]string{fmt.Sprint(writeCount)}, 3), values)
}

// One of two keys exists at any time, and each get finds its key absent.
func testKeyThatMoves(t *testing.T, f bulkFixture) {
	for _, keys := range [][]string{{"e", "ze"}, {"e!", "ze!"}, append([]string{"h", "zh"}, listUnlockableKeys("")...)} {
		f.write(newPut(keys[0], "ticket"))
		others := map[string]string{keys[0]: keys[1], keys[1]: keys[0]}
		isLocked := false
		values := f.readValues(keys, newSerialScript(func(operation *wire.Operation) {
			isLocked = isLocked || operation.Opcode == wire.OpPrepare
			if other := others[string(operation.Key)]; other != "" && !isLocked {
				f.write(wire.Operation{Opcode: wire.OpDelete, Key: operation.Key}, newPut(other, "ticket"))
			}
		}))
		require.ElementsMatch(t, []string{"ticket", "-"}, values[:2])
	}
}

// Other keys are deleted meanwhile.
func testAbsentKeysNeedNoLock(t *testing.T, f bulkFixture) {
	f.readValues([]string{"absent", "zabsent"}, newSerialScript(func(operation *wire.Operation) {
		require.Equal(t, wire.OpGet, operation.Opcode)
		for _, key := range []string{"other", "zother"} {
			f.write(newPut(key, "1"))
			f.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)})
		}
	}))
}

// Before each lock of the key "j", a write changes it together with a key that has not changed so far. The read role
// cannot lock all keys, so it needs an attempt after the last write.
func testWritesAmongTooManyKeys(t *testing.T, f bulkFixture) {
	for _, hasReadRole := range []bool{false, true} {
		maxWriteCount := 100
		if hasReadRole {
			maxWriteCount = 6
		}
		partners := formatKeys(fmt.Sprint("partner/", hasReadRole), maxWriteCount)
		writeCount := 0
		script := newSerialScript(func(operation *wire.Operation) {
			isFirstRead := writeCount == 0 && string(operation.Key) == partners[1]
			if isFirstRead || (isOperationOn(operation, wire.OpPrepare, "j") && writeCount < maxWriteCount) {
				f.write(newPut("j", fmt.Sprint(writeCount)), newPut(partners[writeCount], fmt.Sprint(writeCount)))
				writeCount++
			}
		})
		outcome := f.runRead(slices.Concat([]string{"j"}, partners, listUnlockableKeys("")), hasReadRole, script)
		require.NoError(t, outcome.Err)
		require.Contains(t, outcome.values[1:], outcome.values[0], "the reply has half of a transaction")
	}
}

// All keys change once after their first reads, and cannot be locked.
func testChangedKeysAreReadAgain(t *testing.T, f bulkFixture) {
	keys := append(listUnlockableKeys(""), "zm")
	write := sync.OnceFunc(func() {
		f.cluster.runFor(time.Second)
		for chunk := range slices.Chunk(keys, wire.MaxTransactionKeyCount) {
			var puts []wire.Operation
			for _, key := range chunk {
				puts = append(puts, newPut(key, "1"))
			}
			f.write(puts...)
		}
	})
	outcome := f.runRead(keys, true, newSerialScript(func(operation *wire.Operation) {
		require.Equal(t, wire.OpGet, operation.Opcode)
		if string(operation.Key) == "zm" {
			write()
		}
	}))
	require.Equal(t, slices.Repeat([]string{"1"}, len(keys)), outcome.values)
}

// The absent keys have no absence and cannot be locked, so nothing shows that they were absent together.
func testReadWithoutInstantFails(t *testing.T, f bulkFixture) {
	keys := listUnlockableKeys("!")
	outcome := f.runRead(keys, true, newSerialScript(func(operation *wire.Operation) {
		if string(operation.Key) == keys[0] {
			f.cluster.runFor(bulkTestTimeout / 3)
		}
	}))
	require.ErrorIs(t, outcome.Err, dispatch.ErrTimeout)
}

// The write waits until the leader has ended the lock of the first key.
func testReadAfterLostLocks(t *testing.T, f bulkFixture) {
	write := sync.OnceFunc(func() { f.write(newPut("f!", "1"), newPut("zf!", "1")) })
	script := newSerialScript(func(operation *wire.Operation) {
		if isOperationOn(operation, wire.OpPrepare, "zf!") {
			write()
		}
	})
	script.dropsRenewals = true
	require.Equal(t, []string{"1", "1"}, f.readValues([]string{"f!", "zf!"}, script))
}

// readExpiringKeys reads key and "z"+key. They are written with one expiry before the first operation with writeOpcode,
// and expire before the next one on the second key with expiryOpcode.
func (f bulkFixture) readExpiringKeys(key string, writeOpcode, expiryOpcode wire.Opcode) []string {
	const ttl = 100 * time.Millisecond
	isWritten := false
	defer func() { require.True(f.cluster.t, isWritten) }()
	return f.readValues([]string{key, "z" + key}, newSerialScript(func(operation *wire.Operation) {
		if operation.Opcode == writeOpcode && !isWritten {
			isWritten = true
			f.write(newExpiringPut(key, "1", ttl), newExpiringPut("z"+key, "1", ttl))
		}
		if isWritten && isOperationOn(operation, expiryOpcode, "z"+key) {
			f.cluster.runFor(ttl)
			require.False(f.cluster.t, f.write(newGet("z" + key))[0].Found)
		}
	}))
}

func testKeysExpireBetweenTheirLocks(t *testing.T, f bulkFixture) {
	require.Equal(t, []string{"-", "-"}, f.readExpiringKeys("g!", wire.OpPrepare, wire.OpPrepare))
}

// These are the first gets, or those under locks.
func testKeysExpireBetweenTheirGets(t *testing.T, f bulkFixture) {
	require.Equal(t, []string{"-", "-"}, f.readExpiringKeys("g", wire.OpGet, wire.OpGet))
	require.Equal(t, []string{"-", "-"}, f.readExpiringKeys("h!", wire.OpPrepare, wire.OpGet))
}

// The key expires between its lock and the get of its value.
func testReadDoesNotWaitForItsOwnLock(t *testing.T, f bulkFixture) {
	const ttl = 100 * time.Millisecond
	write := sync.OnceFunc(func() { f.write(newExpiringPut("key!", "1", ttl)) })
	values := f.readValues([]string{"key!"}, newSerialScript(func(operation *wire.Operation) {
		if operation.Opcode == wire.OpPrepare {
			write()
		} else if operation.Flags.Has(wire.FlagLockHolder) {
			f.cluster.runFor(2 * ttl)
		}
	}))
	require.Equal(t, []string{"1"}, values)
}

// The key is due by the time of the other group, but not by that of its own. It is saved once its lock has ended.
func testKeySavedFromExpiry(t *testing.T, f bulkFixture) {
	f.write(newExpiringPut("i", "alice", 30*time.Minute))
	save := sync.OnceFunc(func() { f.write(wire.Operation{Opcode: wire.OpExpire, Key: []byte("i")}) })
	isReleased := false
	script := newSerialScript(func(operation *wire.Operation) {
		if isReleased {
			save()
		}
		isReleased = isReleased || isOperationOn(operation, wire.OpFinish, "i")
	})
	script.changeResult = shiftPrepareTimes(time.Hour, func(key string) bool { return key == "zi!" })
	require.Equal(t, []string{"alice", "-"}, f.readValues([]string{"i", "zi!"}, script))
	require.True(t, isReleased)
}
