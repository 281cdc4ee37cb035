package engine

import (
	"bytes"
	"errors"
	"math/big"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// maxBisectionSteps bounds the search for a midpoint on the disk.
	maxBisectionSteps = 64
	// The search ends once the halves differ by at most the total size over midpointPrecision.
	midpointPrecision = 16
	// tableMidpointPrecision is midpointPrecision for a midpoint at the start of a table.
	tableMidpointPrecision = 5
)

// EstimateSize returns the approximate bytes of spans, which are disjoint. It may block on the disk.
func (e *Engine) EstimateSize(spans ...keyspace.Span) (size uint64, err error) {
	if err := e.BeginUse(); err != nil {
		return 0, err
	}
	defer e.EndUse()
	for _, storageSpan := range spans {
		diskSize, err := e.estimateDiskSize(storageSpan)
		if err != nil {
			return 0, e.checkCorruption(err)
		}
		// A sum would count a hot set twice. The maximum misses new keys until the next checkpoint.
		size += max(diskSize, e.sampleCache(storageSpan, diskSize, nil))
	}
	return size, nil
}

// EstimateMaxSize is [Engine.EstimateSize], except that it takes every cached change for a new key. It samples the
// cache first, so that a checkpoint hides no record.
func (e *Engine) EstimateMaxSize(spans ...keyspace.Span) (size uint64, err error) {
	if err := e.BeginUse(); err != nil {
		return 0, err
	}
	defer e.EndUse()
	for _, storageSpan := range spans {
		e.mutex.RLock()
		for _, layer := range e.cache.GetDirtyLayers() {
			layer.SampleKeys(storageSpan, func(_ []byte, sampleSize uint64) { size += sampleSize })
		}
		e.mutex.RUnlock()
		diskSize, err := e.estimateDiskSize(storageSpan)
		if err != nil {
			return 0, e.checkCorruption(err)
		}
		size += diskSize
	}
	return size, nil
}

func (e *Engine) estimateDiskSize(storageSpan keyspace.Span) (uint64, error) {
	if storageSpan.IsEmpty() {
		return 0, nil
	}
	size, err := e.database.EstimateDiskUsage(storageSpan.Start, storageSpan.End)
	return size, classifyError(err)
}

type keySample struct {
	key  []byte
	size uint64
}

// sampleCache returns the bytes in storageSpan of the dirty layer that has the most. If samples
// is not nil, it receives a sample of that layer's keys. It skips layers smaller than minSize.
func (e *Engine) sampleCache(storageSpan keyspace.Span, minSize uint64, samples *[]keySample) (largestSize uint64) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, layer := range e.cache.GetDirtyLayers() {
		if uint64(layer.Size()) < minSize {
			continue
		}
		var layerSize uint64
		var layerSamples []keySample
		layer.SampleKeys(storageSpan, func(key []byte, size uint64) {
			layerSize += size
			if samples != nil {
				layerSamples = append(layerSamples, keySample{bytes.Clone(key), size})
			}
		})
		if layerSize > largestSize {
			largestSize = layerSize
			if samples != nil {
				*samples = layerSamples
			}
		}
	}
	return largestSize
}

// FindMidpoint returns a storage key, other than the first, that divides the bytes of the largest of spans about
// evenly, or nil if there is none. It may block on the disk.
func (e *Engine) FindMidpoint(spans ...keyspace.Span) ([]byte, error) {
	if err := e.BeginUse(); err != nil {
		return nil, err
	}
	defer e.EndUse()
	var storageSpan keyspace.Span
	var samples []keySample
	var diskSize, cacheSize uint64
	for _, candidate := range spans {
		var candidateSamples []keySample
		candidateDiskSize, err := e.estimateDiskSize(candidate)
		if err != nil {
			return nil, e.checkCorruption(err)
		}
		candidateCacheSize := e.sampleCache(candidate, candidateDiskSize, &candidateSamples)
		if max(candidateDiskSize, candidateCacheSize) > max(diskSize, cacheSize) {
			storageSpan = candidate
			samples = candidateSamples
			diskSize = candidateDiskSize
			cacheSize = candidateCacheSize
		}
	}
	var midpoint []byte
	var err error
	if cacheSize > diskSize {
		midpoint = findMedianSample(samples, cacheSize)
	} else if diskSize > 0 {
		midpoint, err = e.findMiddleTable(storageSpan, diskSize)
		if midpoint == nil && err == nil {
			midpoint, err = e.bisectDisk(storageSpan, diskSize)
		}
	}
	if err != nil {
		return nil, e.checkCorruption(err)
	}
	return midpoint, nil
}

// findMedianSample returns the sample, other than the first, with about half of totalSize before it.
func findMedianSample(samples []keySample, totalSize uint64) (median []byte) {
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	var sizeBefore uint64
	for index := 1; index < len(samples) && 2*sizeBefore < totalSize; index++ {
		median = samples[index].key
		sizeBefore += samples[index-1].size
	}
	return median
}

// findMiddleTable returns the first key of a table that divides a large span about evenly, or nil.
// It reads no records: an iterator could have to pass millions of deletions of expired keys.
func (e *Engine) findMiddleTable(storageSpan keyspace.Span, totalSize uint64) (midpoint []byte, err error) {
	if totalSize < uint64(e.config.MemoryBudget/4) {
		return nil, nil
	}
	levels, err := e.database.SSTables()
	err = classifyError(err)
	var starts [][]byte
	for _, table := range slices.Concat(levels...) {
		if start := table.Smallest.UserKey; storageSpan.Contains(start) && !bytes.Equal(start, storageSpan.Start) {
			starts = append(starts, start)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	for leastImbalance := totalSize / tableMidpointPrecision; len(starts) > 0 && err == nil; {
		var sizeBefore uint64
		index := len(starts) / 2
		sizeBefore, err = e.estimateDiskSize(keyspace.Span{Start: storageSpan.Start, End: starts[index]})
		if imbalance := getImbalance(sizeBefore, totalSize); imbalance < leastImbalance {
			leastImbalance = imbalance
			midpoint = bytes.Clone(starts[index])
		}
		if 2*sizeBefore < totalSize {
			starts = starts[index+1:]
		} else {
			starts = starts[:index]
		}
	}
	return midpoint, err
}

// getImbalance returns the difference between the two parts of totalSize.
func getImbalance(sizeBefore, totalSize uint64) uint64 {
	return max(2*sizeBefore, totalSize) - min(2*sizeBefore, totalSize)
}

// bisectDisk narrows an interval of stored keys around the midpoint. Both ends move to stored keys
// at each step, so a long common prefix costs no steps.
func (e *Engine) bisectDisk(storageSpan keyspace.Span, totalSize uint64) (midpoint []byte, err error) {
	disk, err := e.database.newReader(storageSpan)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	var low, high []byte
	if disk.First() && disk.Next() {
		low = bytes.Clone(disk.Key())
	}
	if low == nil || !disk.Last() {
		return nil, nil
	}
	high = bytes.Clone(disk.Key())
	for step := 0; step < maxBisectionSteps && bytes.Compare(low, high) < 0; step++ {
		probe := averageKeys(low, high)
		sizeBefore, err := e.estimateDiskSize(keyspace.Span{Start: storageSpan.Start, End: probe})
		switch {
		case err != nil:
			return nil, err
		case getImbalance(sizeBefore, totalSize) <= totalSize/midpointPrecision && disk.SeekGE(probe):
			return bytes.Clone(disk.Key()), nil
		case 2*sizeBefore < totalSize && disk.SeekGE(probe):
			low = bytes.Clone(disk.Key())
		case disk.SeekLT(probe):
			high = bytes.Clone(disk.Key())
		}
	}
	return low, nil
}

// averageKeys returns the mean of two keys, read as fractions in base 256.
func averageKeys(a, b []byte) []byte {
	size := max(len(a), len(b)) + 1
	toInteger := func(key []byte) *big.Int {
		return new(big.Int).SetBytes(slices.Concat(key, make([]byte, size-len(key))))
	}
	sum := new(big.Int).Add(toInteger(a), toInteger(b))
	return sum.Rsh(sum, 1).FillBytes(make([]byte, size))
}
