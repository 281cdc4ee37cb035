package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// A recovery continues at least 2^32 versions later, and the earlier versions are no longer readable.
func TestAuditContinuesAfterAForcedRecovery(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	client, err := target.Local.NewAdminClient()
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	report := &checker.Report{}
	o, err := newObserver(ctx, &run{admin: client, options: Options{Progress: func(string) {}}}, report)
	require.NoError(t, err)

	for _, replica := range o.initial.Catalog.Replicas {
		if replica.Name != o.initial.Catalog.Leader {
			require.NoError(t, target.Local.Kill(replica.Name))
		}
	}
	require.Eventually(t, func() bool { // The survivor refuses until it has stepped down.
		_, err := client.ForceRecover(ctx, keyspace.CatalogGroup, admin.RecoveryOptions{AcceptsDataLoss: true})
		return err == nil
	}, time.Minute, 100*time.Millisecond)

	document := result.NewDocument(parseScenario(t, mixedScenario, time.Second))
	o.summarize(ctx, document)
	require.Empty(t, document.Notes)
	require.EqualValues(t, 1, document.ControlPlane.CatalogChanges)
	o.finishAudit(ctx, report)
	require.Empty(t, report.Violations)
	require.Greater(t, o.auditedVersion, o.initial.Catalog.Version+1<<32)
}
