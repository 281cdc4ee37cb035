package workload

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	maxColdKeyCount = 10_000
	// A stream with at most fullSampleKeyCount keys has all of them sampled.
	fullSampleKeyCount = 64
	// maxColdRate bounds the expected operations per second on the evenly spaced keys.
	maxColdRate = 100_000
	// maxCheckedReadRate bounds the expected gets per second of one stream on sampled keys that enter the history.
	maxCheckedReadRate = 50_000
	// Each stream adds its hottest keys in its first instances.
	hotKeysPerInstance    = 4
	hotInstancesPerStream = 2
	// The keys of a stream with transactions are sampled in runs, which are this many times as long as a block.
	blocksPerRun = 4
)

// keySample is the set of keys whose complete histories are checked.
type keySample struct {
	keys    []string // Sorted.
	indexes map[string]int32
	// isRemovable is true for the keys of datasets on which a stream deletes or sets a TTL.
	isRemovable []bool
	// isTransactional is true for the keys of datasets on which a stream has transactions.
	isTransactional []bool
	// redisReadIndexes lists the keys of datasets that Redis clients read.
	redisReadIndexes []int
	maxValueSize     int
}

// findKey returns the index of key, or -1.
func (s *keySample) findKey(key []byte) int {
	if index, found := s.indexes[string(key)]; found {
		return int(index)
	}
	return -1
}

// getCheckedReadShare returns the share of the gets of stream that are checked if their keys are sampled. It is below
// 1 only for a high rate on so few keys that all are sampled.
func getCheckedReadShare(stream *scenario.Stream) float64 {
	if int64(stream.InstanceCount())*stream.Dataset.Count > fullSampleKeyCount {
		return 1
	}
	return min(maxCheckedReadRate/(stream.Rate.Peak()*stream.Weights[scenario.Get]), 1)
}

// listAliasingStreams returns the streams on dataset, or on another dataset that shares a key with it.
func listAliasingStreams(played *scenario.Scenario, dataset *scenario.Dataset) (streams []*scenario.Stream) {
	for _, stream := range played.Streams {
		if dataset.SharesKeys(stream.Dataset) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// getHoldShare returns the share of the stream's operations that put keys with its TTL.
func getHoldShare(stream *scenario.Stream) float64 {
	return stream.Weights[scenario.Hold] + stream.Weights[scenario.HoldBlock] + stream.Weights[scenario.Order] +
		stream.Weights[scenario.Checkout]
}

// selectSample selects, for each stream, its hottest keys and keys spread over all that it uses.
func selectSample(played *scenario.Scenario) *keySample {
	sample := &keySample{indexes: map[string]int32{}}
	type keyTraits struct{ isRemovable, isTransactional, hasRedisReads bool }
	selected := map[string]keyTraits{}
	random := played.NewRandom(purposeSample)
	for _, stream := range played.Streams {
		dataset := stream.Dataset
		streamCount := float64(len(played.Streams))
		var traits keyTraits
		for _, other := range listAliasingStreams(played, dataset) {
			removesKeys := other.Weights[scenario.Delete] > 0 || getHoldShare(other) > 0 && other.TTL > 0
			traits.isRemovable = traits.isRemovable || removesKeys
			traits.isTransactional = traits.isTransactional || other.GetTransactionShare() > 0
			hasRedisReads := other.Client == scenario.RedisClient && other.Weights[scenario.Get] > 0
			traits.hasRedisReads = traits.hasRedisReads || hasRedisReads
		}
		for _, other := range played.Streams {
			traits.isTransactional = traits.isTransactional || slices.ContainsFunc(other.CounterDatasets, dataset.SharesKeys)
		}
		runLength := int64(1)
		if stream.GetTransactionShare() > 0 {
			runLength = min(int64(blocksPerRun*stream.MaxBlockSize), dataset.Count)
		}
		add := func(instance int, index int64) {
			first := min(index, dataset.Count-runLength)
			for offset := range runLength {
				selected[string(dataset.AppendKey(nil, stream.FirstInstance+instance, first+offset))] = traits
			}
		}
		hotIndexes := stream.NewChooser(0, 1).ListHotIndexes(hotKeysPerInstance)
		for instance := range min(stream.InstanceCount(), hotInstancesPerStream) {
			for _, index := range hotIndexes {
				add(instance, index)
			}
		}
		keyCount := int64(stream.InstanceCount()) * dataset.Count
		share := min(maxColdRate/streamCount/stream.Rate.Peak()/stream.GetMeanKeyCount(), 1)
		count := max(int64(min(share*float64(keyCount), maxColdKeyCount/streamCount)), 1)
		if keyCount <= fullSampleKeyCount {
			count = keyCount
		}
		if count < keyCount { // Otherwise every key starts a run.
			count = max(count/runLength, 1)
		}
		for stratum := range count {
			first := stratum * keyCount / count
			end := (stratum + 1) * keyCount / count
			position := first + random.Int64N(end-first)
			add(int(position/dataset.Count), position%dataset.Count)
		}
		sample.maxValueSize = max(sample.maxValueSize, dataset.MaxValueSize)
	}
	sample.keys = slices.Sorted(maps.Keys(selected))
	for index, key := range sample.keys {
		sample.indexes[key] = int32(index)
		sample.isRemovable = append(sample.isRemovable, selected[key].isRemovable)
		sample.isTransactional = append(sample.isTransactional, selected[key].isTransactional)
		if selected[key].hasRedisReads {
			sample.redisReadIndexes = append(sample.redisReadIndexes, index)
		}
	}
	return sample
}
