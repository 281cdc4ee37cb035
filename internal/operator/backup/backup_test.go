package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const keyCount = 40_000

func startCluster(t *testing.T, executable string, groups int) *Cluster {
	local := clustertest.Start(t, localcluster.Options{Executable: executable, Groups: groups, NoAutoSplit: true})
	return connectCluster(t, local, client.Config{})
}

func connectCluster(t *testing.T, local *localcluster.Cluster, config client.Config) *Cluster {
	cluster := &Cluster{Admin: clustertest.NewAdmin(t, local), Limiter: NewLimiter(0), Progress: func(string) {}}
	config.Endpoints = local.Endpoints
	config.Timeout = OperationTimeout
	var err error
	cluster.Data, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Data.Close()) })
	return cluster
}

func openStore(t *testing.T, directory string) objectstore.Store {
	store, err := objectstore.Open(directory, objectstore.S3Config{})
	require.NoError(t, err)
	return store
}

// listBackupFiles returns the paths of the first part and of the manifest.
func listBackupFiles(t *testing.T, directory string) []string {
	contents, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	return []string{contents.store.Locate(backuppart.GetName(contents.Parts[0].Hash)), contents.store.Locate(manifestFile)}
}

func formatKey(index int) string { return fmt.Sprintf("key/%06d", index) }

// writeImportFile returns a file and the data that it stands for. It repeats its first key last.
func writeImportFile(t *testing.T) (string, map[string]string) {
	var lines strings.Builder
	expected := map[string]string{"\xff": "binary"}
	lines.WriteString(`{"key_hex": "ff", "value": "binary", "expires_at": "2100-01-01T00:00:00Z"}` + "\n")
	for index := range keyCount + 1 {
		expected[formatKey(index%keyCount)] = fmt.Sprint(index)
		fmt.Fprintf(&lines, "{\"key\": %q, \"value\": \"%d\"}\n", formatKey(index%keyCount), index)
	}
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	return path, expected
}

func readAll(t *testing.T, cluster *Cluster) map[string]string {
	data := map[string]string{}
	for entry, err := range cluster.Data.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		data[entry.Key] = string(entry.Value)
	}
	return data
}

// countPlaceholderBytes returns what a restore of the backup in directory takes from its limiter before its first key.
func countPlaceholderBytes(t *testing.T, target *Cluster, directory string) (byteCount int) {
	opened, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	source, err := target.verifyBackup(t.Context(), opened, documents.Status{})
	require.NoError(t, err)
	for index := range source.hasRecords {
		sections, err := source.readFile(t.Context(), index)
		require.NoError(t, err)
		for _, found := range sections {
			if found.tag != pb.Section_SECTION_IDEMPOTENCY {
				continue
			}
			for record, err := range wire.DecodeRecords(found.records) {
				require.NoError(t, err)
				placeholder, err := wire.NewPlaceholder(record)
				require.NoError(t, err)
				byteCount += len(placeholder.Key) + len(placeholder.Value)
			}
		}
	}
	return byteCount
}

func TestImportBackupAndRestore(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	directory := t.TempDir()
	source := startCluster(t, executable, 2)
	target := startCluster(t, executable, 1)
	path, expected := writeImportFile(t)
	options := ImportOptions{ProgressFile: path + ".progress"}

	t.Run("an interrupted import resumes", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		// The interruption follows the first batch, and the limit makes the others wait.
		interrupted := &Cluster{Data: source.Data, Admin: source.Admin, Limiter: NewLimiter(0.5), partBytes: 16 << 10}
		interrupted.Limiter.SetBurst(100)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if progress, _ := os.ReadFile(options.ProgressFile); strings.Contains(string(progress), "stored_hex") {
					interrupt()
				}
			}
		}()
		interrupted.Progress = source.Progress
		_, importErr := interrupted.Import(ctx, path, options)
		var progress importProgress
		contents, err := os.ReadFile(options.ProgressFile)
		require.NoError(t, errors.Join(err, json.Unmarshal(contents, &progress)))
		stored := readAll(t, source)
		var recordedKeys []string
		for key, value := range expected {
			if progress.getStoredKeys().Contains([]byte(key)) {
				require.Equal(t, value, stored[key], "the progress file records the key %q", key)
				recordedKeys = append(recordedKeys, key)
			}
		}
		require.NotEmpty(t, recordedKeys)
		require.Less(t, len(recordedKeys), len(expected))
		require.ErrorContains(t, importErr, fmt.Sprintf("stopped after %d keys; run it again to resume", len(recordedKeys)))
		keptKey := slices.Min(recordedKeys)
		expected[keptKey] = "kept by the next run"
		_, err = source.Data.Put(t.Context(), keptKey, []byte(expected[keptKey]))
		require.NoError(t, err)
		_, err = target.Import(t.Context(), path, options)
		require.ErrorContains(t, err, "is not the progress of this file and cluster")

		source.Limiter = NewLimiter(0)
		_, err = source.Import(t.Context(), path, options)
		require.NoError(t, err)
		require.NoFileExists(t, path+".progress")
		require.Equal(t, expected, readAll(t, source))
		status, err := source.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Positive(t, status.Groups[1].RouteCount, "the import pre-splits")
	})

	t.Run("an import may leave existing keys", func(t *testing.T) {
		lines := `{"key": "key/000001", "value": "x"}` + "\n" + `{"key": "new", "value": "first"}` + "\n" +
			`{"key": "new", "value": "second"}`
		require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
		totals, err := source.Import(t.Context(), path, ImportOptions{ProgressFile: options.ProgressFile, IfAbsent: true})
		require.NoError(t, err)
		require.Equal(t, "3 keys, 28 B; skipped 2 that existed", totals.String())
		expected["new"] = "first"
		require.Equal(t, expected, readAll(t, source))
	})

	t.Run("a backup misses no key while ranges move", func(t *testing.T) {
		var moves errgroup.Group
		moves.Go(func() error {
			for round := range 12 {
				cut := admin.Cut{Key: []byte(formatKey(round * 7919 % keyCount)), Group: keyspace.GroupID(round%2 + 1)}
				if _, err := source.Admin.Split(t.Context(), []admin.Cut{cut}); err != nil {
					return err
				}
			}
			return nil
		})
		source.Limiter = NewLimiter(0.3)
		source.Limiter.SetBurst(10_000)
		_, err := source.Data.Increment(t.Context(), "stock", 5, client.WithIdempotencyKey("order"))
		require.NoError(t, err)
		expected["stock"] = "5"
		totals, err := source.CreateBackup(t.Context(), openStore(t, directory))
		require.NoError(t, err)
		require.NoError(t, moves.Wait())
		require.EqualValues(t, len(expected), totals.KeyCount)
		for _, path := range listBackupFiles(t, directory) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.EqualValues(t, 0o600, info.Mode().Perm())
		}
	})

	t.Run("a damaged backup is refused", func(t *testing.T) {
		for _, damagedPath := range listBackupFiles(t, directory) {
			contents, err := os.ReadFile(damagedPath)
			require.NoError(t, err)
			contents[len(contents)/2] ^= 1
			require.NoError(t, os.WriteFile(damagedPath, contents, 0o600))
			_, err = target.Restore(t.Context(), openStore(t, directory), false)
			require.ErrorContains(t, err, damagedPath+" is damaged")
			contents[len(contents)/2] ^= 1
			require.NoError(t, os.WriteFile(damagedPath, contents, 0o600))
		}
		require.Empty(t, readAll(t, target))
	})

	t.Run("only the interrupted restore resumes", func(t *testing.T) {
		otherDirectory := t.TempDir()
		source.Limiter = NewLimiter(0)
		_, err := source.CreateBackup(t.Context(), openStore(t, otherDirectory))
		require.NoError(t, err)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		go func() {
			for isEmpty := true; isEmpty; time.Sleep(time.Millisecond) {
				isEmpty, _ = target.isEmpty(ctx, keyspace.Span{})
			}
			interrupt()
		}()
		// The placeholders of the import's idempotency records precede the keys.
		target.Limiter = rate.NewLimiter(NewLimiter(0.001).Limit(), countPlaceholderBytes(t, target, directory)+100)
		_, err = target.Restore(ctx, openStore(t, directory), false)
		require.ErrorContains(t, err, "run it again with --resume")

		target.Limiter = NewLimiter(0)
		_, err = target.Restore(t.Context(), openStore(t, directory), false)
		require.ErrorContains(t, err, "pass --resume")
		_, err = target.Restore(t.Context(), openStore(t, otherDirectory), true)
		require.ErrorContains(t, err, "an unfinished restore of another backup")
		_, err = target.Admin.BeginRestore(t.Context(), "other", 0, 0)
		require.ErrorContains(t, err, "another restore")
		_, err = target.Restore(t.Context(), openStore(t, directory), true)
		require.NoError(t, err)
	})

	t.Run("a restore has the data, the idempotency records and new revisions", func(t *testing.T) {
		_, err := target.Data.Increment(t.Context(), "stock", 5, client.WithIdempotencyKey("order"))
		require.NoError(t, err)
		require.Equal(t, expected, readAll(t, target))
		restored, err := target.Data.Get(t.Context(), "\xff")
		require.NoError(t, err)
		require.Equal(t, 2100, restored.ExpiresAt.UTC().Year())
		require.Greater(t, restored.Revision, uint64(revisionGap))
	})

	t.Run("a finished restore does not resume", func(t *testing.T) {
		_, err := target.Data.Delete(t.Context(), "stock")
		require.NoError(t, err)
		for _, resume := range []bool{false, true} {
			_, err = target.Restore(t.Context(), openStore(t, directory), resume)
			require.ErrorContains(t, err, "not empty")
			require.NotContains(t, err.Error(), "--resume")
		}
		require.NotContains(t, readAll(t, target), "stock")
		_, err = source.Restore(t.Context(), openStore(t, directory), true)
		require.ErrorContains(t, err, "the backup is of this cluster")
	})
}

func TestRestoredClusterRefusesARepeatBeyondTheShortestRetention(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	target := startCluster(t, executable, 1)
	directory := t.TempDir()
	require.NoError(t, source.Admin.SetRetentions(t.Context(), new(time.Minute), nil))
	require.NoError(t, source.Admin.SetRetentions(t.Context(), new(time.Hour), nil))
	_, err := source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	_, err = target.Restore(t.Context(), openStore(t, directory), false)
	require.NoError(t, err)

	firstAttempt := client.WithFirstAttempt(time.Now().Add(-5 * time.Minute))
	_, err = target.Data.Increment(t.Context(), "stock", 1, client.WithIdempotencyKey("order"), firstAttempt)
	require.ErrorIs(t, err, client.ErrRetentionExceeded)

	_, err = target.Data.Increment(t.Context(), "stock", 1, client.WithIdempotencyKey("new order"),
		client.WithFirstAttempt(time.Now()))
	require.NoError(t, err)
	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, wire.DefaultIdempotencyRetention.Seconds(), status.IdempotencyRetentionSeconds)
}

// The manifest gets the time of a source that was an hour ahead. The second restore is of a backup of the first.
func TestRestoredClusterRefusesAFirstAttemptThatAFastSourceHasForgotten(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	for _, lead := range []time.Duration{time.Hour, 0} {
		directory := t.TempDir()
		_, err := source.CreateBackup(t.Context(), openStore(t, directory))
		require.NoError(t, err)
		opened, err := openBackup(t.Context(), openStore(t, directory))
		require.NoError(t, err)
		opened.Instant = opened.Instant.Add(lead)
		opened.Hash = opened.computeHash()
		require.NoError(t, writeJSON(filepath.Join(directory, manifestFile), opened.manifest))
		target := startCluster(t, executable, 1)
		_, err = target.Restore(t.Context(), openStore(t, directory), false)
		require.NoError(t, err)

		increment := func(idempotencyKey string, attemptTime time.Time) error {
			_, err := target.Data.Increment(t.Context(), "stock", 1, client.WithIdempotencyKey(idempotencyKey),
				client.WithFirstAttempt(attemptTime))
			return err
		}
		require.ErrorIs(t, increment("forgotten", time.Now().Add(30*time.Minute)), client.ErrRetentionExceeded)
		require.NoError(t, increment(fmt.Sprint("new ", lead), time.Now()))
		source = target
	}
}

// append encodes s as in a data file of format 2.
func (s section) append(buffer []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(buffer, uint64(s.tag)), s.records)
}

// writeBackup returns the directory of a backup of format 2 whose only data file has contents.
func writeBackup(t *testing.T, contents []byte, keyCount int64) string {
	directory := t.TempDir()
	written := manifest{FormatVersion: 2, FileHashes: []string{computeHash(contents)}}
	written.KeyCount = keyCount
	written.Hash = written.computeHash()
	require.NoError(t, os.WriteFile(filepath.Join(directory, getDataFileName(0)), contents, 0o600))
	require.NoError(t, writeJSON(filepath.Join(directory, manifestFile), written))
	return directory
}

// The client's memory holds a small part of the records, so it refuses the others as a slow cluster would.
func TestRestoreWaitsForASlowCluster(t *testing.T) {
	suite.RequireFull(t)
	local := clustertest.Start(t, localcluster.Options{NoAutoSplit: true})
	target := connectCluster(t, local, client.Config{MaxPendingBytes: 256 << 10})
	_, err := target.Restore(t.Context(), openStore(t, writeSeatBackup(t)), false)
	require.NoError(t, err)
	require.Len(t, readAll(t, target), keyCount)
}

func TestRestoreCountsIdempotencyRecordsTowardItsRate(t *testing.T) {
	suite.RequireFull(t)
	const recordCount = 10
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	key := strings.Repeat("k", 1000)
	for index := range recordCount {
		_, err := source.Data.Increment(t.Context(), key, 1, client.WithIdempotencyKey(fmt.Sprint(index)))
		require.NoError(t, err)
	}
	directory := t.TempDir()
	_, err := source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)

	target := startCluster(t, executable, 1)
	target.Limiter = NewLimiter(1e-12) // It regains less than one byte during the test.
	initialTokens := target.Limiter.Tokens()
	_, err = target.Restore(t.Context(), openStore(t, directory), false)
	require.NoError(t, err)
	require.Greater(t, initialTokens-target.Limiter.Tokens(), float64(recordCount*len(key)))
}

// The records are in one part, and exceed what a node accepts in one request.
func TestRestoreDividesTheIdempotencyRecordsOfALargePart(t *testing.T) {
	const valueSize = wire.MaxValueSize / 2
	const recordCount = transport.MaxClientFrameSize/valueSize + 2
	formatValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, valueSize) }
	replaceValues := func(cluster *Cluster) {
		for index := range recordCount {
			result, err := cluster.Data.Put(t.Context(), "seat", formatValue(index+1), client.ReturnPrevious(),
				client.WithIdempotencyKey(fmt.Sprint(index)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(formatValue(index), result.Value), "put %d has another previous value", index)
		}
	}
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	_, err := source.Data.Put(t.Context(), "seat", formatValue(0))
	require.NoError(t, err)
	replaceValues(source)
	directory := t.TempDir()
	_, err = source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)

	target := startCluster(t, executable, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err = target.Restore(ctx, openStore(t, directory), false)
	require.NoError(t, err)
	replaceValues(target)
}

func TestBackupFilesHaveLimits(t *testing.T) {
	suite.RequireFull(t)
	directory := writeBackup(t, section{tag: 99}.append(nil), 0)
	contents, err := openBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)
	_, err = contents.readFile(t.Context(), 0)
	require.ErrorContains(t, err, "unknown tag 99")

	require.NoError(t, os.Truncate(filepath.Join(directory, getDataFileName(0)), 1<<40))
	_, err = contents.readFile(t.Context(), 0)
	require.ErrorContains(t, err, "limit")
	require.NoError(t, os.Truncate(filepath.Join(directory, manifestFile), 1<<40))
	_, err = openBackup(t.Context(), openStore(t, directory))
	require.ErrorContains(t, err, "limit")
}

func FuzzDecodeSections(f *testing.F) {
	f.Add(section{pb.Section_SECTION_DATA, (&wire.Record{Key: []byte("key")}).Append(nil)}.append(nil))
	f.Fuzz(func(t *testing.T, contents []byte) {
		sections, _ := decodeSections(contents, 2)
		for _, decoded := range sections {
			var totals Totals
			for record, err := range wire.DecodeRecords(decoded.records) {
				if err == nil {
					totals.addRecord(&record)
				}
			}
			require.LessOrEqual(t, totals.ByteCount, int64(len(contents)))
		}
	})
}

// A writer has thousands of puts in progress, and bounds only the size of their own values.
func TestSkippedPutReturnsNoExistingValue(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	_, err := target.Data.Put(t.Context(), "key", make([]byte, client.MaxValueSize))
	require.NoError(t, err)
	writer := target.newRecordWriter(wire.FencingToken{})
	result, err := writer.startWrite(t.Context(), Change{Record: wire.Record{Key: []byte("key")}, IfAbsent: true}).Wait()
	require.ErrorIs(t, err, client.ErrConditionFailed)
	require.Zero(t, len(result.Value))
}
