package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestRestoreThatAForcedCatalogHasClearedCanBeAbandoned(t *testing.T) {
	suite.RequireFull(t)
	local := clustertest.Start(t, localcluster.Options{
		Executable: clustertest.BuildExecutable(t), Groups: 2, NoAutoSplit: true,
	})
	target := connectCluster(t, local, client.Config{})
	_, err := target.withPause(func() {
		status, err := target.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		for _, replica := range status.Catalog.Replicas {
			if replica.Name != status.Catalog.Leader {
				require.NoError(t, local.Kill(replica.Name))
			}
		}
		require.Eventually(t, func() bool { // The survivor refuses until it has stepped down.
			_, err := target.Admin.ForceRecover(t.Context(), keyspace.CatalogGroup, admin.RecoveryOptions{AcceptsDataLoss: true})
			return err == nil
		}, time.Minute, 100*time.Millisecond)
		require.NoError(t, AbandonRestore(t.Context(), target.Admin))
	}).Restore(t.Context(), openStore(t, writeSeatBackup(t)), false)
	require.ErrorIs(t, err, wire.ErrFenced)
	require.Empty(t, readAll(t, target))
}
