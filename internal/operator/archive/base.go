package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A base has up to three objects with its ID in basePrefix, which are written in this order. It is usable while it has
// exactly the first two, so a writer that finishes a base which another has deleted publishes nothing.
const (
	basePrefix       = "bases/"
	startedExtension = ".started"
	baseExtension    = ".json"
	deletedExtension = ".deleted"
	baseDataPrefix   = "base-data/"
)

// base describes a backup on which chains of segments can build.
type base struct {
	// ID sorts by feed, and then by the time of the start.
	ID     string `json:"-"`
	FeedID uint64 `json:"feed_id,string"`
	// Starts has, for each shard, a stamp up to which the backup has all writes. It has none after End.
	Starts []wire.Stamp `json:"start_stamps"`
	End    wire.Stamp   `json:"end_stamp"`
	// EndTimeMs is the cluster time of End.
	EndTimeMs int64 `json:"end_time_ms"`
	checksum
}

func (a *Archive) getBaseStore(id string) objectstore.Store { return a.store.Sub(baseDataPrefix + id) }

// listBases returns the usable bases and the IDs of the others, both in the order of their IDs.
func (a *Archive) listBases(ctx context.Context) (bases []base, unusableIDs []string, _ error) {
	objects, err := a.listObjects(ctx, basePrefix, "")
	if err != nil {
		return nil, nil, err
	}
	extensions := map[string]string{}
	for _, object := range objects {
		extension := path.Ext(object.Name)
		extensions[strings.TrimSuffix(object.Name[len(basePrefix):], extension)] += extension
	}
	for _, id := range slices.Sorted(maps.Keys(extensions)) {
		b := base{ID: id}
		err := fs.ErrNotExist
		if extensions[id] == baseExtension+startedExtension {
			err = a.readDocument(ctx, basePrefix+id+baseExtension, &b)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			unusableIDs = append(unusableIDs, id)
		case err != nil:
			return nil, nil, err
		case !hasValidChecksum(&b):
			return nil, nil, fmt.Errorf("%s is damaged: its checksum differs", a.store.Locate(basePrefix+id+baseExtension))
		case len(b.Starts) != len(a.ShardStarts) || slices.Max(b.Starts) > b.End:
			return nil, nil, fmt.Errorf("%s is damaged: its stamps do not fit %d shards",
				a.store.Locate(basePrefix+id+baseExtension), len(a.ShardStarts))
		default:
			bases = append(bases, b)
		}
	}
	return bases, unusableIDs, nil
}

// deleteBase removes a base in any state. After a failure it is unusable, and still listed.
func (a *Archive) deleteBase(ctx context.Context, id string) error {
	if err := a.writeObject(ctx, basePrefix+id+deletedExtension, nil); err != nil {
		return err
	}
	for object, err := range a.store.List(ctx, baseDataPrefix+id+"/", "") {
		if err == nil {
			err = a.deleteObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	for _, extension := range []string{baseExtension, startedExtension, deletedExtension} {
		if err := a.deleteObject(ctx, basePrefix+id+extension); err != nil {
			return err
		}
	}
	return nil
}
