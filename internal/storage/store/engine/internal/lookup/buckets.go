package lookup

import (
	"encoding/binary"
	"slices"
)

// maxIndexedKeyCount bounds the user keys of a [bucketIndexCache].
const maxIndexedKeyCount = 256

// bucketIndexCache has the indexes of the user keys whose buckets lie in several intervals of one version.
type bucketIndexCache struct {
	versionNumber uint64
	buckets       []int64
	// indexes has one element for each of buckets, by the part of a key before its bucket.
	indexes map[string][]boundIndex
}

// find returns the index of prefix in each of buckets, or nil.
func (c *bucketIndexCache) find(v *version, prefix []byte, buckets []int64) []boundIndex {
	if c.versionNumber != v.number || !slices.Equal(c.buckets, buckets) || len(c.indexes) >= maxIndexedKeyCount {
		*c = bucketIndexCache{versionNumber: v.number, buckets: slices.Clone(buckets), indexes: map[string][]boundIndex{}}
	}
	return c.indexes[string(prefix)]
}

// add returns the indexes of prefix, for which find has just returned nil.
func (c *bucketIndexCache) add(v *version, prefix []byte) []boundIndex {
	indexes := make([]boundIndex, len(c.buckets))
	for index, bucket := range c.buckets {
		indexes[index] = v.newBoundIndex(binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(bucket)))
	}
	c.indexes[string(prefix)] = indexes
	return indexes
}
