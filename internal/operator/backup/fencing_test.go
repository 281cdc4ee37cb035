package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// withPause returns a copy of c whose command runs task before its presplit, and so before its first put.
func (c *Cluster) withPause(task func()) *Cluster {
	return &Cluster{Data: c.Data, Admin: c.Admin, Limiter: c.Limiter, Progress: func(line string) {
		if strings.HasPrefix(line, "Splitting") {
			task()
		}
	}}
}

// writeSeatBackup returns the directory of a backup of keyCount keys with the value "free".
func writeSeatBackup(t *testing.T) string {
	var records []byte
	for index := range keyCount {
		records = (&wire.Record{Key: []byte(formatKey(index)), Value: []byte("free")}).Append(records)
	}
	return writeBackup(t, section{pb.Section_SECTION_DATA, records}.append(nil), keyCount)
}

func TestSuspendedRestoreWritesNothingAfterItsResumption(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 2)
	directory := writeSeatBackup(t)
	var expected map[string]string
	_, err := target.withPause(func() {
		_, err := target.CreateBackup(t.Context(), openStore(t, t.TempDir()))
		require.ErrorIs(t, err, capture.ErrRestoring)
		_, err = target.Restore(t.Context(), openStore(t, directory), true)
		require.NoError(t, err)
		for _, index := range []int{0, keyCount - 2} {
			_, err = target.Data.Put(t.Context(), formatKey(index), []byte("sold"))
			require.NoError(t, err)
			_, err = target.Data.Delete(t.Context(), formatKey(index+1))
			require.NoError(t, err)
		}
		expected = readAll(t, target)
	}).Restore(t.Context(), openStore(t, directory), false)
	require.ErrorIs(t, err, wire.ErrFenced)
	require.Len(t, expected, keyCount-2)
	require.Equal(t, expected, readAll(t, target))
}

func TestAbandonedRestoreAllowsBackupsAndWritesNothing(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 2)
	require.ErrorContains(t, AbandonRestore(t.Context(), target.Admin), "no unfinished restore")
	_, err := target.withPause(func() {
		require.NoError(t, AbandonRestore(t.Context(), target.Admin))
	}).Restore(t.Context(), openStore(t, writeSeatBackup(t)), false)
	require.ErrorIs(t, err, wire.ErrFenced)
	totals, err := target.CreateBackup(t.Context(), openStore(t, t.TempDir()))
	require.NoError(t, err)
	require.Zero(t, totals.KeyCount)
}

func TestAbandonedRestoreStoresNoIdempotencyRecord(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	source := startCluster(t, executable, 1)
	sendOrder := func(cluster *Cluster) {
		_, err := cluster.Data.Increment(t.Context(), "sold", 1, client.WithIdempotencyKey("order"))
		require.NoError(t, err)
	}
	sendOrder(source)
	_, err := source.Data.Delete(t.Context(), "sold") // No refused put ends the run.
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = source.CreateBackup(t.Context(), openStore(t, directory))
	require.NoError(t, err)

	target := startCluster(t, executable, 1)
	run, err := target.BeginRestore(t.Context(), openStore(t, directory), RestoreOptions{})
	require.NoError(t, err)
	require.NoError(t, AbandonRestore(t.Context(), target.Admin))
	err = run.writeFiles(t.Context())
	sendOrder(target)
	require.Equal(t, map[string]string{"sold": "1"}, readAll(t, target))
	require.ErrorIs(t, err, wire.ErrFenced)
}

func TestImportKeepsItsJobInAReplacedDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "input")
	var jobs []uint64
	for _, suffix := range []string{".first", ".second"} {
		require.NoError(t, os.Mkdir(directory, 0o700))
		progress, _, err := beginRun(filepath.Join(directory, "seats.progress"), importIdentity{}, 0)
		require.NoError(t, err)
		jobs = append(jobs, progress.Job)
		require.NoError(t, os.Rename(directory, directory+suffix))
	}
	require.Equal(t, jobs[0], jobs[1])
}

func TestRestoreRefusesAClusterWithIdempotencyRecords(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	_, err := target.Data.Increment(t.Context(), "stock", 1, client.WithIdempotencyKey("order"))
	require.NoError(t, err)
	_, err = target.Data.Delete(t.Context(), "stock")
	require.NoError(t, err)
	_, err = target.Restore(t.Context(), openStore(t, writeSeatBackup(t)), false)
	require.ErrorContains(t, err, "idempotency records of earlier writes")
	require.Empty(t, readAll(t, target))
}

func TestLatePutOfAnInterruptedImportIsRefused(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	for _, keepsProgress := range []bool{true, false} {
		target := startCluster(t, executable, 2)
		path, expected := writeImportFile(t)
		options := ImportOptions{ProgressFile: path + ".progress"}
		ctx, interrupt := context.WithCancel(t.Context())
		_, err := target.withPause(func() {
			_, err := target.Import(t.Context(), path, options)
			require.ErrorContains(t, err, "a running or suspended import uses")
			interrupt()
		}).Import(ctx, path, options)
		require.ErrorIs(t, err, context.Canceled)
		contents, err := os.ReadFile(options.ProgressFile)
		require.NoError(t, err)
		var first importProgress
		require.NoError(t, json.Unmarshal(contents, &first))
		if !keepsProgress {
			require.NoError(t, os.Remove(options.ProgressFile))
		}

		_, err = target.Import(t.Context(), path, options)
		require.NoError(t, err)
		late := target.newRecordWriter(wire.FencingToken{Job: first.Job, Epoch: first.Epoch})
		record := wire.Record{Key: []byte(formatKey(0)), Value: []byte("0")}
		require.NoError(t, late.write(t.Context(), Change{Record: record}))
		require.ErrorIs(t, late.flush(t.Context()), wire.ErrFenced)
		require.Equal(t, expected, readAll(t, target))
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1, "only the input remains")
	}
}

// The first run's epoch is an hour ahead, as if the clock had stepped back since.
func TestImportFencesEarlierRunsAfterAFencingError(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "seat", "value": "free"}`), 0o600))
	options := ImportOptions{ProgressFile: path + ".progress"}
	putSeat := func(run importProgress) error {
		writer := target.newRecordWriter(wire.FencingToken{Job: run.Job, Epoch: run.Epoch})
		record := wire.Record{Key: []byte("seat"), Value: []byte("stale")}
		require.NoError(t, writer.write(t.Context(), Change{Record: record}))
		return writer.flush(t.Context())
	}
	var runs []importProgress
	var identity importIdentity
	for _, clockOffset := range []time.Duration{time.Hour, 0} {
		run, _, err := beginRun(options.ProgressFile, identity, uint64(time.Now().UnixMicro()))
		require.NoError(t, err)
		run.Epoch += uint64(clockOffset.Microseconds())
		require.NoError(t, putSeat(run))
		runs = append(runs, run)
		require.NoError(t, os.Remove(options.ProgressFile))

		_, err = target.Import(t.Context(), path, options)
		require.ErrorIs(t, err, wire.ErrFenced)
		contents, err := os.ReadFile(options.ProgressFile)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(contents, &identity))
	}
	_, err := target.Import(t.Context(), path, options)
	require.NoError(t, err)
	for index, run := range slices.Backward(runs) {
		require.ErrorIs(t, putSeat(run), wire.ErrFenced, "run %d", index)
	}
	require.Equal(t, map[string]string{"seat": "free"}, readAll(t, target))
}

func TestImportStoresOnlyWhatItHasValidated(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	for name, change := range map[string]func([]byte) []byte{
		"truncated": func(lines []byte) []byte { return lines[:bytes.LastIndexByte(lines[:len(lines)-1], '\n')+1] },
		"extended":  func(lines []byte) []byte { return append(lines, `{"key": "other", "value": "other"}`...) },
		"rewritten": func(lines []byte) []byte { return bytes.Replace(lines, []byte("key/039999"), []byte("other"), 1) },
	} {
		target := startCluster(t, executable, 2)
		path, expected := writeImportFile(t)
		options := ImportOptions{ProgressFile: path + ".progress"}
		lines, err := os.ReadFile(path)
		require.NoError(t, err)
		changeFile := func() { assert.NoError(t, os.WriteFile(path, change(lines), 0o600)) }
		validating := &Cluster{Data: target.Data, Admin: target.Admin, Progress: func(string) { changeFile() }}
		_, err = validating.Import(t.Context(), path, options)
		require.ErrorIs(t, err, errInputChanged, name)
		require.Empty(t, readAll(t, target), name)

		require.NoError(t, os.WriteFile(path, lines, 0o600))
		_, err = target.withPause(changeFile).Import(t.Context(), path, options)
		require.NoError(t, err, name)
		require.Equal(t, expected, readAll(t, target), name)
	}
}
