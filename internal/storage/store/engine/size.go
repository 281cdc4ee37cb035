package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// A table of up to the inverse of midpointPrecision of a span is not divided.
	midpointPrecision = 32
	// A span of up to maxExactMidpointBytes is read whole, because it has too few blocks to be divided by those.
	maxExactMidpointBytes = 256 << 10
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
	if size, isKnown := e.database.lookupIndex.EstimateSize(storageSpan); isKnown {
		return uint64(size), nil
	}
	version := e.database.AcquireWithPending()
	defer version.Release()
	size, err := version.EstimateSize(storageSpan)
	return uint64(size), classifyError(err)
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
		midpoint = findMedianSample(samples)
	} else if diskSize > 0 {
		midpoint, err = e.findStoredMidpoint(storageSpan, diskSize)
	}
	if err != nil {
		return nil, e.checkCorruption(err)
	}
	return midpoint, nil
}

// findMedianSample returns the sample, other than the first, with about half of the bytes before it.
func findMedianSample(samples []keySample) (median []byte) {
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	var totalSize, sizeBefore uint64
	for _, sample := range samples {
		totalSize += sample.size
	}
	for index := 1; index < len(samples) && 2*sizeBefore < totalSize; index++ {
		median = samples[index].key
		sizeBefore += samples[index-1].size
	}
	return median
}

// findStoredMidpoint is [Engine.FindMidpoint] for the tables, which hold about totalSize bytes of span. It reads few
// pairs, and takes deletions for keys: it could otherwise have to pass millions.
func (e *Engine) findStoredMidpoint(span keyspace.Span, totalSize uint64) (midpoint []byte, err error) {
	version := e.database.AcquireWithPending()
	defer version.Release()
	pairs := version.NewDeletionIterator(span)
	defer func() { err = classifyError(errors.Join(err, pairs.Close())) }()
	var samples []keySample
	addSample := func(key []byte, size int64) { samples = append(samples, keySample{bytes.Clone(key), uint64(size)}) }
	if totalSize <= maxExactMidpointBytes {
		for isValid := pairs.First(); isValid; isValid = pairs.Next() {
			if !pairs.IsDeletion() {
				addSample(pairs.Key(), int64(len(pairs.Key())+len(pairs.Value())))
			}
		}
		return findMedianSample(samples), nil
	}
	if !pairs.First() || !pairs.Next() {
		return nil, nil
	}
	secondKey := bytes.Clone(pairs.Key())
	if err := version.SampleKeys(span, int64(totalSize/midpointPrecision), addSample); err != nil {
		return nil, err
	}
	if median := findMedianSample(samples); bytes.Compare(median, secondKey) > 0 && pairs.SeekGE(median) {
		return bytes.Clone(pairs.Key()), nil
	}
	return secondKey, nil
}
