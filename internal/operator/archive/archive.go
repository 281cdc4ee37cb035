// Package archive records a cluster's writes in object storage, and restores the state of any recorded time.
//
// An archive holds these objects:
//
//	archive.json     the cluster, and the span of each shard
//	log/SHARD/...    segments with all events of about a second
//	merged/SHARD/... segments with the last event of each key, which end at the points that begin a merge interval
//	points/...       empty objects, whose names give stamps a time
//	restrictions/... the revoked certificates and the built-in users after each change
//	bases/...        the states of the base backups, whose files are in base-data/
//
// Each object is a fact about one feed, and none is ever changed. Segments may overlap, because an event is the whole
// new state of its key. So a writer may die after any write, and two writers of one shard only repeat each other.
//
// The state at stamp S is a base, and then the events up to S of a chain of segments in each shard. A base need not be
// a cut at a known stamp. It has every write up to the start of the chains, and none after its end stamp, so the chains
// replace each key in which it differs from the cut at S.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
)

const (
	descriptorName = "archive.json"
	formatVersion  = 1
	// MaxShardCount bounds the processes of one archive.
	MaxShardCount   = 256
	maxDocumentSize = 4 << 20
	// A transfer fails after requestTimeout and the time of its bytes at minBytesPerSecond, and a listing after
	// listTimeout.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 256 << 10
	listTimeout       = 2 * time.Minute
)

// ErrNoArchive reports a location without an archive.
var ErrNoArchive = errors.New("is not an archive")

// descriptor is the contents of descriptorName.
type descriptor struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// ShardStarts has the first key of each shard, in ascending order. The first is empty.
	ShardStarts [][]byte `json:"shard_starts"`
	checksum
}

// checksum is the last field of a document: the SHA-256 of its encoding with an empty one.
type checksum struct {
	SHA256 string `json:"sha256"`
}

func (c *checksum) getChecksum() *checksum { return c }

type checkedDocument interface{ getChecksum() *checksum }

// encodeCheckedDocument sets the checksum of document, and returns its encoding.
func encodeCheckedDocument(document checkedDocument) []byte {
	field := document.getChecksum()
	field.SHA256 = ""
	field.SHA256 = fmt.Sprintf("%x", sha256.Sum256(encodeDocument(document)))
	return encodeDocument(document)
}

func hasValidChecksum(document checkedDocument) bool {
	stored := *document.getChecksum()
	encodeCheckedDocument(document)
	return stored == *document.getChecksum()
}

// Archive is an open archive. It is safe for concurrent use.
type Archive struct {
	store objectstore.Store
	descriptor
}

// Open reads the archive in store, or fails with [ErrNoArchive].
func Open(ctx context.Context, store objectstore.Store) (*Archive, error) {
	a := &Archive{store: store}
	err := a.readDocument(ctx, descriptorName, &a.descriptor)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s %w: it has no %s", store.Locate(""), ErrNoArchive, descriptorName)
	case err != nil:
		return nil, err
	case a.FormatVersion != formatVersion:
		return nil, fmt.Errorf("%s has format version %d, but this build reads version %d", store.Locate(descriptorName),
			a.FormatVersion, formatVersion)
	case !hasValidChecksum(&a.descriptor):
		return nil, fmt.Errorf("%s is damaged: its checksum differs", store.Locate(descriptorName))
	case !a.hasValidShards():
		return nil, fmt.Errorf("%s is damaged: its shards do not cover the keys", store.Locate(descriptorName))
	}
	return a, nil
}

func (d *descriptor) hasValidShards() bool {
	for shard, start := range d.ShardStarts {
		if shard > 0 && bytes.Compare(d.ShardStarts[shard-1], start) >= 0 {
			return false
		}
	}
	return len(d.ShardStarts) > 0 && len(d.ShardStarts) <= MaxShardCount && len(d.ShardStarts[0]) == 0
}

func (d *descriptor) getShardSpan(shard int) keyspace.Span {
	span := keyspace.Span{Start: d.ShardStarts[shard]}
	if shard+1 < len(d.ShardStarts) {
		span.End = d.ShardStarts[shard+1]
	}
	return span
}

func limitTransfer(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, requestTimeout+time.Duration(size/minBytesPerSecond)*time.Second)
}

func (a *Archive) writeObject(ctx context.Context, name string, contents []byte) error {
	ctx, cancel := limitTransfer(ctx, int64(len(contents)))
	defer cancel()
	return a.store.Put(ctx, name, bytes.NewReader(contents), int64(len(contents)))
}

func (a *Archive) readObject(ctx context.Context, name string, maxSize int64) ([]byte, error) {
	ctx, cancel := limitTransfer(ctx, maxSize)
	defer cancel()
	return objectstore.Read(ctx, a.store, name, maxSize)
}

func (a *Archive) deleteObject(ctx context.Context, name string) error {
	ctx, cancel := limitTransfer(ctx, 0)
	defer cancel()
	return a.store.Delete(ctx, name)
}

func (a *Archive) listObjects(ctx context.Context, prefix, startAfter string) (objects []objectstore.Object, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for object, err := range a.store.List(ctx, prefix, startAfter) {
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func (a *Archive) readDocument(ctx context.Context, name string, document any) error {
	contents, err := a.readObject(ctx, name, maxDocumentSize)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(contents, document); err != nil {
		return fmt.Errorf("%s is damaged: %.200s", a.store.Locate(name), err.Error())
	}
	return nil
}

func encodeDocument(document any) []byte {
	contents, _ := json.MarshalIndent(document, "", "  ") // No field of this package's documents can fail to encode.
	return append(contents, '\n')
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339Nano)
}

// visitShards calls visit for each shard, with up to concurrency calls at once, until one fails.
func (a *Archive) visitShards(ctx context.Context, concurrency int, visit func(context.Context, int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	for shard := range a.ShardStarts {
		calls.Go(func() error { return visit(ctx, shard) })
	}
	return calls.Wait()
}
