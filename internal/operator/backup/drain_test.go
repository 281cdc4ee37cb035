package backup

import (
	"strings"
	"sync"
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
	source.Progress = func(line string) {
		if strings.HasPrefix(line, "Copied") { // The next page is read after this call.
			drain()
		}
	}
	directory := t.TempDir()
	totals, err := source.CreateBackup(t.Context(), directory)
	require.NoError(t, err)
	require.EqualValues(t, pageCount+1, totals.KeyCount)
	contents, err := readManifest(directory)
	require.NoError(t, err)
	_, _, err = source.verifyBackup(t.Context(), directory, contents)
	require.NoError(t, err)
}
