package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestCompactionsArePacedOnlyWhileTheStoreIsOpen(t *testing.T) {
	getShare := func(s *Store) float64 { return s.newPacer(s.getCompactionShare).getShare() }
	s, err := Open(Config{Platform: simworld.NewWorld(1).NewProcess("store", transport.RoleNode), FS: vfs.NewMem(), Directory: "/store", Group: 1})
	require.NoError(t, err)
	require.Less(t, getShare(s), 1.0)
	require.NoError(t, s.Close())
	require.Equal(t, 1.0, getShare(s), "Close waits for compactions")

	opening, err := openStore(s.config)
	require.NoError(t, err)
	require.Equal(t, 1.0, getShare(opening), "Open waits for compactions")
	require.NoError(t, opening.database.Close())
}
