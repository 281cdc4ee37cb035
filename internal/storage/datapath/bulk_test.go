package datapath

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

func TestBulkDeleteNeedsVersion3AndNoDiskSpace(t *testing.T) {
	critical := &criticalDiskStore{delaysDeletes: true}
	l := newOwner(t, func(config *Config) {
		critical.Store = config.Store
		config.Store = critical
	})
	c := l.connect("client", transport.RoleWrite)
	id := wire.TransactionID{StartTime: l.server.log.Now()}
	key := []byte("a")
	newPrepare := func(opcode wire.Opcode) wire.Operation {
		body := wire.Transaction{ID: id, Anchor: key, Steps: (&wire.Operation{Opcode: opcode, Key: key}).Append(nil)}
		prepare := wire.Operation{Opcode: wire.OpPrepare, Key: key, Value: body.Append(nil)}
		prepare.BulkSize = 1000
		return prepare
	}
	body := wire.Transaction{ID: id, Participants: make([]byte, wire.MaxBulkKeyCount)}
	commit := wire.Operation{Opcode: wire.OpCommit, Key: key, Value: body.Append(nil)}
	require.ErrorIs(t, commit.Validate(), wire.ErrInvalidOperation)
	commit.Flags |= wire.FlagBulk
	require.Equal(t, wire.StatusRetry, c.run(commit).Status)

	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	require.Equal(t, wire.StatusOverloaded, c.run(newPrepare(wire.OpDelete)).Status)
	critical.delaysDeletes = false
	require.Equal(t, wire.StatusDiskFull, c.run(newPrepare(wire.OpPut)).Status)
	require.Equal(t, wire.StatusOK, c.run(newPrepare(wire.OpDelete)).Status)
	require.Equal(t, wire.StatusOK, c.run(commit).Status)
}

type bulkSpaceStore struct{ Store }

func (bulkSpaceStore) GetBulkDiskBytes() int64 { return 4000 }

func TestBulkPrepareIsRefusedUnlessItsTransactionFitsOnTheDisk(t *testing.T) {
	l := newOwner(t, func(config *Config) { config.Store = bulkSpaceStore{config.Store} })
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	c := l.connect("client", transport.RoleWrite)
	idStartTime := l.server.log.Now()
	for index, test := range []struct {
		opcode        wire.Opcode
		id            uint64
		size, keySize int
		expected      wire.Status
	}{
		{wire.OpDelete, 1, 1001, 1, wire.StatusDiskFull},
		{wire.OpDelete, 2, 1000, 1, wire.StatusOK},
		{wire.OpDelete, 3, 500, 1, wire.StatusDiskFull},
		{wire.OpDelete, 2, 1000, 1, wire.StatusOK},
		{wire.OpGet, 4, wire.MaxSmallReadSize + 1, 1, wire.StatusDiskFull},
		{wire.OpGet, 5, wire.MaxSmallReadSize, 500, wire.StatusOK},
		{wire.OpDelete, 2, 1000, 1, wire.StatusDiskFull},
	} {
		step := wire.Operation{Opcode: test.opcode, Key: bytes.Repeat([]byte{'a' + byte(index)}, test.keySize)}
		id := wire.TransactionID{StartTime: idStartTime, Random: test.id}
		body := wire.Transaction{ID: id, Anchor: step.Key, Steps: step.Append(nil)}
		prepare := wire.Operation{Opcode: wire.OpPrepare, Key: step.Key, Value: body.Append(nil)}
		prepare.BulkSize = test.size
		require.Equal(t, test.expected, c.run(prepare).Status, "prepare %d", index)
	}
}
