package lookup

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// anyBucket is the bucket index of a table that may have a key in all its buckets, or a key without buckets.
const anyBucket = -1

// candidate is a table whose bounds contain the key of a lookup.
type candidate struct {
	file                  *file
	runIndex, bucketIndex int32
	hash                  uint64
	// locateRows sets the remaining fields. metadata is nil if only an [lsm.Iterator] can read the table.
	metadata *metadata
	rows     filterRows
}

// screenedKey is the filters' answer for one key.
type screenedKey struct {
	// key is a copy. If hasBuckets, its bucket is the first of the screening.
	key        []byte
	hash       uint64
	hasBuckets bool
	// candidateEnd is the end of the key's part of the reader's candidates.
	candidateEnd int
	mayExist     bool
	// buckets is those in which a table may have the key.
	buckets []int64
}

// screening is the filters' answers for some keys, in one version. A probe of a filter waits for memory, so the
// probes of all keys are made together.
type screening struct {
	keys    []screenedKey
	buckets []int64
	// nextIndex follows the last key that find has returned.
	nextIndex int
}

// reset replaces the keys with copies of keys. The bucket keys among them stand for each of buckets.
func (s *screening) reset(keys [][]byte, buckets []int64) {
	s.keys = slices.Grow(s.keys[:0], len(keys))[:len(keys)]
	s.buckets = append(s.buckets[:0], buckets...)
	s.nextIndex = 0
	for index, key := range keys {
		_, digest := layout.SplitBucketKey(key)
		k := &s.keys[index]
		k.key = append(k.key[:0], key...)
		k.hash = hashKey(key)
		k.hasBuckets = digest != nil && len(buckets) > 0
	}
}

// find returns the answer for key, or nil. It skips the keys before the last one that it has returned.
func (s *screening) find(key []byte, hash uint64, hasBuckets bool) *screenedKey {
	for index := s.nextIndex; index < len(s.keys); index++ {
		if k := &s.keys[index]; k.hash == hash && k.hasBuckets == hasBuckets && bytes.Equal(k.key, key) {
			s.nextIndex = index + 1
			return k
		}
	}
	return nil
}

// SetBucket overwrites the bucket of key, a bucket key.
func SetBucket(key []byte, bucket int64) {
	binary.BigEndian.PutUint64(key[len(key)-layout.DigestSize-layout.BucketSize:], uint64(bucket))
}

// Screen asks the filters about keys, which the caller expects to look up in that order: bucket keys by
// [Reader.SelectBuckets] with buckets, and others by [Reader.Get] or [Reader.MayContain]. It only saves time,
// and reads no block.
func (r *Reader) Screen(keys [][]byte, buckets []int64) {
	if r != nil && len(keys) > 0 {
		r.screened.reset(keys, buckets)
		r.probeFilters(&r.screened)
	}
}

// SelectBuckets appends those of buckets, which ascend, in which a table may have key. key is a bucket key,
// whose bucket it overwrites. It reads no block.
func (r *Reader) SelectBuckets(selected []int64, key []byte, buckets []int64) []int64 {
	if r == nil || len(buckets) == 0 {
		return append(selected, buckets...)
	}
	SetBucket(key, buckets[0])
	if k := r.screened.find(key, hashKey(key), true); k != nil && slices.Equal(buckets, r.screened.buckets) {
		return append(selected, k.buckets...)
	}
	r.single.reset([][]byte{key}, buckets)
	r.probeFilters(&r.single)
	return append(selected, r.single.keys[0].buckets...)
}

// probeFilters sets the answers of s.
func (r *Reader) probeFilters(s *screening) {
	r.version.prefetchSummaries(s.keys)
	r.candidates = r.candidates[:0]
	for index := range s.keys {
		k := &s.keys[index]
		if k.hasBuckets {
			r.addBucketCandidates(k, s.buckets)
		} else {
			r.addCandidates(r.findInterval(k.key), k.hash, r.version.findAbsence(k.hash), anyBucket)
		}
		k.candidateEnd = len(r.candidates)
	}
	locateRows(r.candidates)
	start := 0
	for index := range s.keys {
		k := &s.keys[index]
		k.matchCandidates(r.candidates[start:k.candidateEnd], s.buckets)
		start = k.candidateEnd
	}
}

// matchCandidates sets the answer from candidates, which are in the order of their buckets.
func (k *screenedKey) matchCandidates(candidates []candidate, buckets []int64) {
	k.mayExist = false
	k.buckets = k.buckets[:0]
	coefficients := getCoefficients(k.hash)
	for index := range candidates {
		c := &candidates[index]
		if !c.rows.matches(coefficients) {
			continue
		}
		k.mayExist = true
		if c.bucketIndex == anyBucket {
			k.buckets = append(k.buckets, buckets...)
			return
		}
		if bucket := buckets[c.bucketIndex]; !slices.Contains(k.buckets, bucket) {
			k.buckets = append(k.buckets, bucket)
		}
	}
}

// addBucketCandidates adds the tables of k in each of buckets, and leaves k in the first.
func (r *Reader) addBucketCandidates(k *screenedKey, buckets []int64) {
	v := r.version
	absence := v.findAbsence(k.hash)
	defer SetBucket(k.key, buckets[0])
	prefix, digest := layout.SplitBucketKey(k.key)
	intervals := r.bucketIndexes.find(v, prefix, buckets)
	if intervals == nil {
		SetBucket(k.key, buckets[0])
		interval := r.findInterval(k.key)
		SetBucket(k.key, buckets[len(buckets)-1])
		if v.isInInterval(k.key, interval) { // The user key has few records.
			r.addCandidates(interval, k.hash, absence, anyBucket)
			return
		}
		intervals = r.bucketIndexes.add(v, prefix)
	}
	abbreviation := binary.BigEndian.Uint64(digest)
	for index, bucket := range buckets {
		interval, isCertain := intervals[index].findInterval(abbreviation)
		if !isCertain {
			SetBucket(k.key, bucket)
			interval = v.searchBounds(k.key)
		}
		r.addCandidates(interval, k.hash, absence, int32(index))
	}
}

// findInterval returns the interval of key. Ascending keys need no search.
func (r *Reader) findInterval(key []byte) int {
	if !r.version.isInInterval(key, r.interval) {
		r.interval = r.version.findInterval(key)
	}
	return r.interval
}

// addCandidates adds the tables of interval, apart from those whose summaries are in absence.
func (r *Reader) addCandidates(interval int, hash uint64, absence summarySet, bucketIndex int32) {
	members := r.version.getMembers(interval)
	for index := 0; index < len(members); index++ {
		m := &members[index]
		if m.summary&absence != 0 {
			index += int(m.sameSummaryCount)
			continue
		}
		r.candidates = append(r.candidates, candidate{
			file: m.file, runIndex: m.runIndex, bucketIndex: bucketIndex, hash: hash,
		})
	}
}

// locateRows completes candidates. Each loop follows one pointer of every candidate, so its cache misses overlap.
func locateRows(candidates []candidate) {
	for index := range candidates {
		candidates[index].metadata = candidates[index].file.getMetadata()
	}
	for index := range candidates {
		c := &candidates[index]
		c.rows = matchingRows
		if c.metadata != nil {
			c.rows = c.metadata.filter.locate(c.hash)
		}
	}
	prefetchRows(candidates)
}

// prefetchRows makes the cache misses of all filters overlap. The result keeps the compiler from
// removing the loads.
//
//go:noinline
func prefetchRows(candidates []candidate) (sum byte) {
	for index := range candidates {
		stripes := candidates[index].rows.stripes
		sum += stripes[0] + stripes[len(stripes)/2+minColumnCount*filterWordSize-1]
	}
	return sum
}
