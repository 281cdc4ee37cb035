//go:build !race

package faulttest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each failureInterval-th write to a [partStore] fails.
const failureInterval = 100

// partStore is an object store in memory, with the methods that nodes use.
type partStore struct {
	objectstore.Store
	objects                  map[string][]byte
	writeCount, refusalCount int
}

func (s *partStore) Locate(name string) string { return "/backups/" + name }

func (s *partStore) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(s.objects[name])), nil
}

func (s *partStore) Put(_ context.Context, name string, contents io.Reader, _ int64) (err error) {
	s.writeCount++
	if s.writeCount%failureInterval == 0 {
		return errors.New("injected failure")
	}
	s.objects[name], err = io.ReadAll(contents)
	return err
}

// addDestination makes nodes write the parts of a capture to s, whose records then go to config.WritePage.
func (s *partStore) addDestination(config *capture.Config) {
	lock := []byte("lock")
	if s.objects == nil {
		s.objects = map[string][]byte{backuppart.LockName: lock}
	}
	config.PartBytes = 2 * config.PageBytes
	config.Destination = &capture.Destination{
		Location: s.Locate(""), Lock: lock, OnRefusal: func(string) { s.refusalCount++ },
		AddPart: func(part *pb.BackupPart) error {
			records, err := backuppart.Read(context.Background(), s, part.GetSha256())
			return errors.Join(err, config.WritePage(part.GetSection(), records))
		},
	}
}

func TestPartsOfNodesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		run := runRandomBackups
		if seed%4 >= 2 {
			run = runRandomTransactions
		}
		c, _ := run(t, seed, func(options *clusterOptions) { options.hasPartWriters = true })
		return map[string]int{"parts": c.parts.writeCount, "refusals": c.parts.refusalCount}
	})
}

func TestPartsOfNodesHaveTheLoansAndPendingRecordsOfCommits(t *testing.T) {
	t.Parallel()
	s := startInterruptedSale(t)
	expected := s.waitForBackup(s.startBackup(nil))
	s.hasPartWriters = true
	written := s.waitForBackup(s.startBackup(nil))
	require.Positive(t, s.parts.writeCount)
	require.Greater(t, parseBalance(written.values[s.totalKey]), s.acknowledgedTotal, "no commit is unfinished")
	require.Equal(t, expected.values, written.values)
	require.True(t, maps.EqualFunc(expected.idempotencyRecords, written.idempotencyRecords, maps.Equal))
}
