package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func incrementOnce(t *testing.T, cluster *Cluster, options ...client.Option) error {
	_, err := cluster.Data.Increment(t.Context(), "sold", 1, append(options, client.WithIdempotencyKey("order"))...)
	return err
}

// abandonPartialRestore backs up the effects of [incrementOnce]. It returns a cluster whose restore was abandoned at a
// key that follows the sections with firstTag in the backup, and precedes the others.
func abandonPartialRestore(t *testing.T, firstTag pb.Section) *Cluster {
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	require.NoError(t, incrementOnce(t, source))
	directory := t.TempDir()
	_, err := source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	contents, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	var sections []section
	for index := range contents.countFiles() {
		fileSections, err := contents.readFile(t.Context(), index)
		require.NoError(t, err)
		sections = append(sections, fileSections...)
	}
	const burstBytes = 1 << 10
	largeRecord := wire.Record{Key: []byte("large"), Value: make([]byte, 2*burstBytes)}
	file := section{pb.Section_SECTION_DATA, largeRecord.Append(nil)}.append(nil)
	for _, copied := range sections {
		if copied.tag == firstTag {
			file = append(copied.append(nil), file...)
		} else {
			file = copied.append(file)
		}
	}

	// The limiter refuses largeRecord at once, because its wait would exceed the deadline.
	target := startCluster(t, executable, 1)
	target.Limiter = rate.NewLimiter(rate.Every(time.Hour), burstBytes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	t.Cleanup(cancel)
	_, err = target.Restore(ctx, openStore(t, writeBackup(t, file, 2)), false)
	require.ErrorContains(t, err, "the restore is incomplete")
	if firstTag == pb.Section_SECTION_DATA {
		require.Eventually(t, func() bool {
			_, err := target.Data.Get(t.Context(), "sold")
			return err == nil
		}, time.Minute, time.Millisecond)
	}
	require.NoError(t, AbandonRestore(t.Context(), target.Admin))
	return target
}

// The repeat must not apply either: its group has the same state if the key was restored and then deleted.
func TestAbandonedRestoreKeepsNoRecordOfAnUnrestoredKey(t *testing.T) {
	suite.RequireFull(t)
	target := abandonPartialRestore(t, pb.Section_SECTION_IDEMPOTENCY)
	require.ErrorIs(t, incrementOnce(t, target), client.ErrUnknownOutcome)
	require.Empty(t, readAll(t, target))
}

func TestRepeatAfterAnAbandonedRestoreAppliesOnce(t *testing.T) {
	suite.RequireFull(t)
	firstAttempt := time.Now().Add(-time.Minute)
	target := abandonPartialRestore(t, pb.Section_SECTION_DATA)
	require.ErrorIs(t, incrementOnce(t, target, client.WithFirstAttempt(firstAttempt)), client.ErrUnknownOutcome)
	require.Equal(t, map[string]string{"sold": "1"}, readAll(t, target))

	assert.ErrorIs(t, incrementOnce(t, target), client.ErrUnknownOutcome)
	require.Equal(t, map[string]string{"sold": "1"}, readAll(t, target))

	directory := t.TempDir()
	_, err := target.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	successor := startCluster(t, clustertest.BuildExecutable(t), 1)
	_, err = successor.Restore(t.Context(), openStore(t, directory), false)
	require.NoError(t, err)
	for _, cluster := range []*Cluster{target, successor} {
		require.ErrorIs(t, incrementOnce(t, cluster), client.ErrUnknownOutcome)
		_, err = cluster.Data.Increment(t.Context(), "sold", 10, client.WithIdempotencyKey("new order"))
		require.NoError(t, err)
		require.Equal(t, map[string]string{"sold": "11"}, readAll(t, cluster))
	}
}

func TestResumeStartsNoRestoreAfterAnAbandonDuringItsVerification(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	directory := writeSeatBackup(t)
	contents, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	_, err = target.Admin.BeginRestore(t.Context(), contents.Hash, 0, 0)
	require.NoError(t, err)
	target.Progress = func(line string) {
		if strings.HasPrefix(line, "Verified") {
			require.NoError(t, AbandonRestore(t.Context(), target.Admin))
		}
	}
	_, err = target.Restore(t.Context(), openStore(t, directory), true)
	require.ErrorContains(t, err, "has begun or finished meanwhile")
	require.Empty(t, readAll(t, target))
}

// The first key is too long to be the anchor, so the command has two idempotency records.
func TestRepeatOfALargeDeleteEndsAtItsPlaceholder(t *testing.T) {
	suite.RequireFull(t)
	command := []any{"IDEMPOTENT", "order", "DEL", strings.Repeat("k", 4000)}
	for index := range 8000 {
		command = append(command, formatKey(index))
	}
	startWithGateway := func() (*Cluster, *redis.Client) {
		local := clustertest.Start(t, localcluster.Options{
			Executable: clustertest.BuildExecutable(t), Groups: 1, NoAutoSplit: true, GatewayTimeout: 20 * time.Second,
		})
		gateway := redis.NewClient(&redis.Options{Addr: local.RedisAddress, ReadTimeout: time.Minute, DisableIdentity: true})
		t.Cleanup(func() { require.NoError(t, gateway.Close()) })
		return connectCluster(t, local, client.Config{}), gateway
	}
	source, sourceGateway := startWithGateway()
	require.NoError(t, sourceGateway.Do(t.Context(), command...).Err())
	target, targetGateway := startWithGateway()
	_, err := source.captureInstant(t.Context(), nil, func(ctx context.Context, copied section) error {
		_, err := target.restoreIdempotencyRecords(ctx, copied.records, 1, true)
		return err
	})
	require.NoError(t, err)
	require.ErrorContains(t, targetGateway.Do(t.Context(), command...).Err(), "UNKNOWN")
}

// The command of release 0.1.0 stores no placeholders, so a key that it has restored may lack its records.
func TestRestoreOfAnEarlierReleaseCannotBeAbandoned(t *testing.T) {
	status := documents.Status{}
	status.RestoringBackup = "hash"
	require.ErrorContains(t, checkAbandonable(status), "could apply twice")
	status.RestoreHasPlaceholders = true
	require.NoError(t, checkAbandonable(status))
}
