package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The keys expire between their gets, unless the machine is so slow that they do before. They are written before the
// first operation with writeOpcode, so these are the first gets, or those under locks.
func TestLargeReadOfKeysThatExpireBetweenTheirGets(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	writer := dial(t, server.Address())
	for key, writeOpcode := range map[string]wire.Opcode{"g": wire.OpGet, "g!": wire.OpPrepare} {
		isWritten := false
		values := readSerially(t, server, []string{key, "z" + key}, func(operation *wire.Operation) {
			if operation.Opcode == writeOpcode && !isWritten {
				isWritten = true
				writer.requireReplies("MULTI", ok, "SET "+key+" 1 PX 100", queued, "SET z"+key+" 1 PX 100", queued,
					"EXEC", `\*2 .*`)
			}
			isLast := operation.Opcode == wire.OpGet && isWritten && string(operation.Key) == "z"+key
			for isLast && writer.runCommand("EXISTS", "z"+key) != ":0\r\n" {
				time.Sleep(time.Millisecond)
			}
		})
		require.True(t, isWritten, key)
		require.Equal(t, []string{"-", "-"}, values, key)
	}
}

// The key expires between its lock and the get of its value. The TTL grows until the lock precedes the expiry.
func TestLargeReadDoesNotWaitForItsOwnLock(t *testing.T) {
	t.Parallel()
	cluster := startTwoGroups(t)
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	writer := dial(t, server.Address())
	for ttl, hasFetched := 100, false; !hasFetched; ttl *= 2 {
		read := newSerialRead(server, []string{"key"}, func(operation *wire.Operation) {
			if operation.Opcode == wire.OpGet && operation.Flags&wire.FlagOmitValues == 0 {
				hasFetched = true
				for writer.runCommand("EXISTS", "timer") != ":0\r\n" {
					time.Sleep(time.Millisecond)
				}
			}
		})
		writer.requireReplies(fmt.Sprint("SET key 1 PX ", ttl), ok)
		writer.requireReplies(fmt.Sprint("SET timer 1 PX ", ttl), ok)
		if _, err := read.readUnderLocks(read.records, 0); err != nil {
			require.ErrorIs(t, err, errLockLost) // A slow machine can miss the renewals.
		}
		if hasFetched {
			require.Equal(t, "1", string(read.records[0].result.Value))
		}
		read.batch.reset()
	}
}
