package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// The disk has no space for the log entry of a delete, so it has none for that of a shared lock.
func TestSharedLocksLeaveTheDiskReserveToDeletes(t *testing.T) {
	critical := &criticalDiskStore{delaysDeletes: true}
	l := newOwner(t, func(config *Config) {
		critical.Store = config.Store
		config.Store = critical
	})
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	deletion := wire.Operation{Opcode: wire.OpDelete, Key: []byte("a")}
	require.Equal(t, wire.StatusOverloaded, l.connect("client", transport.RoleWrite).run(deletion).Status)
	for index, test := range []struct {
		name     string
		role     transport.Role
		bulkSize int
	}{
		{"writer", transport.RoleWrite, 0},
		{"reader", transport.RoleRead, 0},
		{"bulk-writer", transport.RoleWrite, wire.MaxSmallReadSize},
		{"bulk-reader", transport.RoleRead, wire.MaxSmallReadSize},
	} {
		get := newGet(test.name)
		id := wire.TransactionID{StartTime: l.server.log.Now(), Random: uint64(index)}
		body := wire.Transaction{ID: id, Anchor: get.Key, Steps: get.Append(nil)}
		prepare := wire.Operation{Opcode: wire.OpPrepare, Key: get.Key, Value: body.Append(nil)}
		if test.bulkSize > 0 {
			prepare.BulkSize = test.bulkSize
		}
		client := l.connect(test.name, test.role)
		critical.delaysDeletes = true
		require.Equal(t, wire.StatusOverloaded, client.run(prepare).Status, test.name)
		critical.delaysDeletes = false
		require.Equal(t, wire.StatusOK, client.run(prepare).Status, test.name)
		critical.delaysDeletes = true
		finish := wire.Operation{Opcode: wire.OpFinish, Key: get.Key, Value: (&wire.Transaction{ID: id}).Append(nil)}
		require.Equal(t, wire.StatusOK, client.run(finish).Status, test.name)
		require.Equal(t, wire.StatusOK, client.run(get).Status, test.name)
	}
}
