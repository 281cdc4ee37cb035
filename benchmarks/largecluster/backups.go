//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/testing/s3test"
)

// scanCount is the concurrent scans that check all records.
const scanCount = 8

// startBackupStorage sets the roots of the backups, and the environment of an S3 service.
func (s *settings) startBackupStorage(ctx context.Context) (stop func(), err error) {
	directory, err := filepath.Abs(filepath.Join(s.directory, "backups"))
	if err := errors.Join(err, os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	s.backupRoot = directory
	stop = func() { _ = os.RemoveAll(directory) } // The next run removes what remains.
	switch s.backupStorage {
	case "command":
		return stop, nil
	case "nodes":
		s.nodeBackupRoot = directory
		return stop, nil
	case "s3":
		server, err := s3test.Launch(ctx, s3test.Program, directory)
		if err != nil {
			return nil, err
		}
		for _, entry := range server.ListVariables() {
			name, value, _ := strings.Cut(entry, "=")
			err = errors.Join(err, os.Setenv(name, value))
		}
		s.backupRoot = server.Location
		s.nodeBackupRoot = server.Location
		return func() { server.Stop(); stop() }, err
	default:
		return nil, fmt.Errorf("-backup-storage is %q, but must be command, nodes or s3", s.backupStorage)
	}
}

// preparePhase gives a restore or an import a new cluster.
func (b *benchmark) preparePhase(name string) error {
	if name != "restore" && name != "import" {
		return nil
	}
	if name == "restore" && b.idleBackup == "" {
		return errors.New("the phase restore needs an earlier idle-backup, and no write since")
	}
	directory := b.cluster.Directory()
	err := b.cluster.stop()
	*b.cluster = cluster{}
	if err := errors.Join(err, os.RemoveAll(directory)); err != nil {
		return err
	}
	if name == "import" {
		if err := b.writeImportFile(); err != nil {
			return err
		}
	}
	started, err := startCluster(b.ctx, b.settings)
	if err != nil {
		return err
	}
	*b.cluster = *started
	b.generator.client = started.client
	b.generator.redis = started.redis
	return nil
}

// timeCommand runs a command that copies all records, beside the normal operations at rate unless that is 0.
func (b *benchmark) timeCommand(rate float64, arguments ...string) error {
	var isDone atomic.Bool
	var player errgroup.Group
	if rate > 0 {
		player.Go(func() error {
			_, err := b.measureLoad(load{start: b.generator.startNormalOperation, rate: rate, isDone: &isDone})
			return err
		})
	}
	c := b.cluster
	startUsages := measureProcesses(c.allNodes)
	startTime := time.Now()
	command := exec.CommandContext(b.ctx, c.Executable, append(arguments, "--dir", c.Directory())...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	err := command.Run()
	seconds := time.Since(startTime).Seconds()
	isDone.Store(true)
	if err := errors.Join(err, player.Wait()); err != nil {
		return err
	}
	var cpuSeconds []float64
	for index, usage := range measureProcesses(c.allNodes) {
		cpuSeconds = append(cpuSeconds, usage.cpuSeconds-startUsages[index].cpuSeconds)
	}
	b.addSummary("took %.1f s, %.0f MB/s a group; CPU seconds: command %.1f, nodes %.1f", seconds,
		float64(b.settings.dataMiB<<20)/1e6/seconds/float64(b.settings.groupCount),
		(command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), cpuSeconds)
	return nil
}

func (b *benchmark) measureBackup() error { return b.measureBackupBeside(b.settings.normalRate) }

func (b *benchmark) measureIdleBackup() error { return b.measureBackupBeside(0) }

func (b *benchmark) measureBusyBackup() error {
	rate, err := b.measureHalfCapacity()
	if err != nil {
		return err
	}
	return b.measureBackupBeside(rate)
}

// measureBackupBeside keeps only a backup without load.
func (b *benchmark) measureBackupBeside(rate float64) error {
	if err := b.deleteBackup(b.idleBackup); err != nil {
		return err
	}
	b.backupCount++
	location := fmt.Sprint(b.settings.backupRoot, "/", b.backupCount)
	b.idleBackup = location
	err := b.timeCommand(rate, "backup", location, "--rate-mib", "0")
	if rate > 0 {
		b.idleBackup = ""
		err = errors.Join(err, b.deleteBackup(location))
	}
	return err
}

func (b *benchmark) deleteBackup(location string) error {
	if location == "" {
		return nil
	}
	store, err := objectstore.Open(location, objectstore.ReadS3Environment())
	if err != nil {
		return err
	}
	for object, err := range store.List(b.ctx, "", "") {
		if err := cmp.Or(err, store.Delete(b.ctx, object.Name)); err != nil {
			return err
		}
	}
	return nil
}

// measureRestore is the last phase, because the new revisions exceed the bits of a [recordState].
func (b *benchmark) measureRestore() error {
	if err := b.timeCommand(0, "restore", b.idleBackup); err != nil {
		return err
	}
	return b.adoptRecords()
}

func (b *benchmark) getLinesPath() string {
	return filepath.Join(b.settings.directory, "records.jsonl")
}

// writeImportFile writes the current value of each record, in a scattered order.
func (b *benchmark) writeImportFile() error {
	file, err := os.Create(b.getLinesPath())
	if err != nil {
		return err
	}
	d := b.generator.dataset
	output := bufio.NewWriterSize(file, 1<<20)
	for index := range d.states {
		number := index * zipfMultiplier % len(d.states)
		value := newValue(number, recordState(d.states[number].Load()).getVersion())
		line := append(append(output.AvailableBuffer(), `{"key": "`...), d.getKey(number)...)
		line = hex.AppendEncode(append(line, `", "value_hex": "`...), value)
		_, _ = output.Write(append(line, "\"}\n"...)) // Flush returns the error.
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

func (b *benchmark) measureImport() error {
	err := b.timeCommand(0, "import", b.getLinesPath())
	if err := errors.Join(err, os.Remove(b.getLinesPath())); err != nil {
		return err
	}
	return b.adoptRecords()
}

func (b *benchmark) measureExport() error {
	if err := b.timeCommand(0, "export", b.getLinesPath(), "acct/", "--prefix"); err != nil {
		return err
	}
	file, err := os.Open(b.getLinesPath())
	if err != nil {
		return err
	}
	number := 0
	lines := bufio.NewScanner(file)
	for ; lines.Scan() && err == nil; number++ {
		if key := b.generator.dataset.getKey(number); !bytes.HasPrefix(lines.Bytes(), []byte(`{"key": "`+key+`", `)) {
			err = fmt.Errorf("%w: line %d of the export lacks key %s", errWrongAnswer, number+1, key)
		}
	}
	if err == nil && number != b.generator.recordCount {
		err = fmt.Errorf("%w: the export has %d lines, expected %d", errWrongAnswer, number, b.generator.recordCount)
	}
	return errors.Join(err, lines.Err(), file.Close(), os.Remove(b.getLinesPath()))
}

// adoptRecords checks that the cluster has exactly the keys and values of the dataset, and takes their new revisions.
func (b *benchmark) adoptRecords() error {
	d := b.generator.dataset
	var scans errgroup.Group
	for index := range scanCount {
		scans.Go(func() error { return b.adoptSpan(index*len(d.states)/scanCount, (index+1)*len(d.states)/scanCount) })
	}
	return scans.Wait()
}

func (b *benchmark) adoptSpan(number, endNumber int) error {
	d := b.generator.dataset
	end := "acct0"
	if endNumber < len(d.states) {
		end = d.getKey(endNumber)
	}
	for entry, err := range b.cluster.bulkClient.Scan(b.ctx, d.getKey(number), end) {
		if err != nil {
			return err
		}
		if number == endNumber || entry.Key != d.getKey(number) {
			return fmt.Errorf("%w: key %s is in place of record %d", errWrongAnswer, entry.Key, number)
		}
		r := d.acquireRecord(number, false)
		r.state = r.state&(1<<revisionShift-1) | recordState(entry.Revision)<<revisionShift
		if err := r.finishRead(client.Result{Value: entry.Value, Revision: r.state.getRevision()}, nil); err != nil {
			return err
		}
		number++
	}
	if number != endNumber {
		return fmt.Errorf("%w: key %s is absent", errWrongAnswer, d.getKey(number))
	}
	return nil
}
