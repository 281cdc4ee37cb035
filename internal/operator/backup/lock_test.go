package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryHasOneWriter(t *testing.T) {
	store := openStore(t, t.TempDir())
	_, unlock, err := lockStore(t.Context(), store)
	require.NoError(t, err)
	_, _, err = lockStore(t.Context(), store)
	require.ErrorContains(t, err, "not empty")
	unlock()
	require.NoError(t, store.Create(t.Context(), "other", nil))
	_, _, err = lockStore(t.Context(), store)
	require.ErrorContains(t, err, "not empty")
}
