package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	unlockTimeout = 10 * time.Second
	// deletionConcurrency is the parts that a backup which starts again deletes at once.
	deletionConcurrency = 16
)

// CreateBackup writes one instant of the cluster to store, which must be empty.
func (c *Cluster) CreateBackup(ctx context.Context, store objectstore.Store) (Totals, error) {
	if err := checkEmpty(ctx, store, ""); err != nil {
		return Totals{}, err
	}
	// This call reports an unreachable catalog in seconds, whereas a capture would retry for minutes.
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	if status.RestoringBackup != "" {
		return Totals{}, capture.ErrRestoring
	}
	lock, unlock, err := lockStore(ctx, store)
	if err != nil {
		return Totals{}, err
	}
	defer unlock()
	writer := &backupWriter{cluster: c, store: store, lock: lock, startTime: time.Now().UTC()}
	result, err := writer.writeParts(ctx)
	for errors.Is(err, capture.ErrPinsErased) {
		c.Progress(fmt.Sprintf("Starting again at a new instant: %v", err))
		err = writer.discardParts(ctx)
		if err == nil {
			result, err = writer.writeParts(ctx)
		}
	}
	if err == nil {
		err = writer.checkPartsExist(ctx)
	}
	if err == nil {
		// A backup needs no catalog after its start, so the earlier users remain if this call fails.
		if latest, err := c.Admin.GetStatus(ctx); err == nil && latest.UsersVersion >= status.UsersVersion {
			status = latest
		}
		err = writer.writeManifest(ctx, result, NewRestrictions(status.UserList))
	}
	if err != nil {
		return Totals{}, fmt.Errorf("the backup in %s is incomplete: %w", store.Locate(""), err)
	}
	return writer.totals, nil
}

func newNotEmptyError(store objectstore.Store) error {
	return fmt.Errorf("%s is not empty; name an empty or new location", store.Locate(""))
}

// checkEmpty fails if store has another object than allowedName.
func checkEmpty(ctx context.Context, store objectstore.Store, allowedName string) error {
	for object, err := range store.List(ctx, "", "") {
		if err != nil || object.Name != allowedName {
			return cmp.Or(err, newNotEmptyError(store))
		}
	}
	return nil
}

// lockStore makes the caller the only writer of store, which must be empty. Nodes write there for whoever knows lock.
func lockStore(ctx context.Context, store objectstore.Store) (lock []byte, unlock func(), err error) {
	lock = []byte(rand.Text())
	err = store.Create(ctx, backuppart.LockName, lock)
	if errors.Is(err, fs.ErrExist) {
		err = newNotEmptyError(store)
	}
	if err != nil {
		return nil, nil, err
	}
	unlock = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unlockTimeout)
		defer cancel()
		_ = store.Delete(ctx, backuppart.LockName) // A restore ignores the object.
	}
	if err := checkEmpty(ctx, store, backuppart.LockName); err != nil {
		unlock()
		return nil, nil, err
	}
	return lock, unlock, nil
}

// captureInstant passes the records of one instant to visit, concurrently, except those that nodes write to
// destination. That may be nil.
func (c *Cluster) captureInstant(
	ctx context.Context, destination *capture.Destination, visit func(context.Context, section) error,
) (result capture.Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := capture.Config{
		Destination: destination,
		WritePage:   func(tag pb.Section, records []byte) error { return visit(ctx, section{tag, records}) },
		OnRetry:     func(cause error) { c.Progress(fmt.Sprintf("Repeating the attempt: %v", cause)) },
	}
	if destination != nil {
		config.PartBytes = cmp.Or(c.partBytes, backuppart.TargetSize)
	}
	return c.runCapture(ctx, config)
}

// runCapture completes config for the cluster, and waits for the capture.
func (c *Cluster) runCapture(ctx context.Context, config capture.Config) (result capture.Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.Platform = platform.New()
	config.Network, config.Endpoints = c.Admin.GetConnection()
	finished := make(chan error, 1)
	running := capture.Start(config, func(captured capture.Result, err error) {
		result = captured
		finished <- err
	})
	context.AfterFunc(ctx, func() { running.Cancel(context.Cause(ctx)) })
	err = <-finished
	return result, err
}

// backupWriter collects the parts of all groups.
type backupWriter struct {
	cluster   *Cluster
	store     objectstore.Store
	lock      []byte
	startTime time.Time

	mutex  sync.Mutex
	parts  []*pb.BackupPart
	totals Totals
}

func (w *backupWriter) writeParts(ctx context.Context) (capture.Result, error) {
	destination := &capture.Destination{
		Location: w.store.Locate(""), Lock: w.lock, OnRefusal: w.cluster.reportRefusal,
		AddPart: func(part *pb.BackupPart) error { return w.addPart(ctx, part) },
	}
	return w.cluster.captureInstant(ctx, destination, func(ctx context.Context, page section) error {
		var builder backuppart.Builder
		builder.Grow(len(page.records))
		if err := builder.Add(page.records); err != nil {
			return err
		}
		part, err := builder.Write(ctx, w.store, page.tag)
		if err != nil {
			return err
		}
		return w.addPart(ctx, part)
	})
}

func (w *backupWriter) addPart(ctx context.Context, part *pb.BackupPart) error {
	w.mutex.Lock()
	w.parts = append(w.parts, part)
	if part.GetSection() == pb.Section_SECTION_DATA {
		w.totals.add(Totals{KeyCount: int64(part.GetRecordCount()), ByteCount: int64(part.GetByteCount())})
	} else {
		w.totals.IdempotencyRecordCount += int64(part.GetRecordCount())
	}
	w.cluster.reportProgress("Copied %s", w.totals)
	w.mutex.Unlock()
	return w.cluster.waitForLimiter(ctx, int(part.GetByteCount()))
}

// discardParts deletes all parts. No capture may be running.
func (w *backupWriter) discardParts(ctx context.Context) error {
	parts := w.parts
	w.parts = nil
	w.totals = Totals{}
	return visitFiles(ctx, len(parts), deletionConcurrency, func(ctx context.Context, index int) error {
		return w.store.Delete(ctx, backuppart.GetName(parts[index].GetSha256()))
	})
}

// checkPartsExist finds a part that has been removed since, or that a node has written to a copy of the location.
func (w *backupWriter) checkPartsExist(ctx context.Context) error {
	sizesByName := map[string]int64{}
	for object, err := range w.store.List(ctx, "", "") {
		if err != nil {
			return err
		}
		sizesByName[object.Name] = object.Size
	}
	for _, part := range w.parts {
		if name := backuppart.GetName(part.GetSha256()); sizesByName[name] != int64(part.GetSize()) {
			return fmt.Errorf("%s has %d bytes, but %d were written", w.store.Locate(name), sizesByName[name], part.GetSize())
		}
	}
	return nil
}

func (w *backupWriter) writeManifest(ctx context.Context, result capture.Result, restrictions Restrictions) error {
	contents := manifest{
		FormatVersion: formatVersion, ClusterID: result.ClusterID, StartedAt: w.startTime, FinishedAt: time.Now().UTC(),
		Instant: result.LogTime, Totals: w.totals, MaxRevision: result.MaxRevision,
		IdempotencyRetentionSeconds: result.ShortestRetentionSeconds, Restrictions: restrictions,
		RestoredAttemptTimeMs: result.RestoredAttemptTimeMs,
	}
	slices.SortFunc(w.parts, func(a, b *pb.BackupPart) int {
		return cmp.Or(cmp.Compare(a.GetSection(), b.GetSection()), bytes.Compare(a.GetFirstKey(), b.GetFirstKey()))
	})
	for index, part := range w.parts {
		listed := manifestPart{
			Section: part.GetSection(), Hash: part.GetSha256(), Size: int64(part.GetSize()),
			RecordCount: int64(part.GetRecordCount()), ByteCount: int64(part.GetByteCount()),
		}
		if index > 0 && part.GetSection() == pb.Section_SECTION_DATA {
			previousKey := w.parts[index-1].GetLastKey()
			if bytes.Compare(previousKey, part.GetFirstKey()) >= 0 {
				return fmt.Errorf("two parts overlap at key %.200q", part.GetFirstKey())
			}
			listed.Start = keyspace.Separate(previousKey, part.GetFirstKey())
		}
		contents.Parts = append(contents.Parts, listed)
	}
	contents.Hash = contents.computeHash()
	encoded, err := json.MarshalIndent(contents, "", "")
	if err != nil {
		return err
	}
	if len(encoded) >= maxManifestSize {
		return fmt.Errorf("the manifest of %d parts exceeds the limit of %d bytes", len(w.parts), maxManifestSize)
	}
	return w.store.Create(ctx, manifestFile, append(encoded, '\n'))
}
