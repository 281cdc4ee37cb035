package backup

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestBackupStartsAgainAfterADrainHasErasedItsPins(t *testing.T) {
	suite.RequireFull(t)
	local := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	source := connectCluster(t, local, client.Config{})
	source.partBytes = 1
	status, err := source.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	_, err = source.Admin.Split(t.Context(), []admin.Cut{{Key: []byte("key"), Group: 2}})
	require.NoError(t, err)
	const pageCount = 4
	for index := range pageCount {
		_, err := source.Data.Put(t.Context(), formatKey(index), make([]byte, client.MaxValueSize))
		require.NoError(t, err)
	}
	drain := sync.OnceFunc(func() {
		assert.NoError(t, source.Admin.DrainGroup(t.Context(), 2))
		for _, replica := range status.Groups[1].Replicas {
			assert.NoError(t, local.Terminate(replica.Name))
		}
		_, err := source.Data.Put(t.Context(), "after the drain", nil)
		assert.NoError(t, err)
	})
	var hasStartedAgain atomic.Bool
	source.Progress = func(line string) {
		if strings.HasPrefix(line, "Starting again") {
			hasStartedAgain.Store(true)
		}
		if strings.HasPrefix(line, "Copied") { // The next page is read after this call.
			drain()
		}
	}
	directory := t.TempDir()
	totals, err := source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	require.EqualValues(t, pageCount+1, totals.KeyCount)
	require.True(t, hasStartedAgain.Load())
	contents, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	_, err = source.verifyBackup(t.Context(), contents, status)
	require.NoError(t, err)
}
