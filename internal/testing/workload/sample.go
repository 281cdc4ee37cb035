package workload

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	maxColdKeyCount = 8192
	// maxColdRate bounds the expected operations per second on the evenly spaced keys.
	maxColdRate = 100_000
	// Each stream adds its hottest keys in its first instances.
	hotKeysPerInstance    = 4
	hotInstancesPerStream = 2
)

// keySample is the set of keys whose complete histories are checked.
type keySample struct {
	keys    []string // Sorted.
	indexes map[string]int32
	// isRemovable is true for the keys of datasets on which a stream deletes or sets a TTL.
	isRemovable  []bool
	maxValueSize int
}

// findKey returns the index of key, or -1.
func (s *keySample) findKey(key []byte) int {
	if index, found := s.indexes[string(key)]; found {
		return int(index)
	}
	return -1
}

// listAliasingStreams returns the streams on dataset, or on another dataset with the same keys.
func listAliasingStreams(played *scenario.Scenario, dataset *scenario.Dataset) (streams []*scenario.Stream) {
	firstKey := dataset.AppendKey(nil, 0, 0)
	for _, stream := range played.Streams {
		if slices.Equal(stream.Dataset.AppendKey(nil, 0, 0), firstKey) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// selectSample selects, for each stream, its hottest keys and keys spread over all that it uses.
func selectSample(played *scenario.Scenario) *keySample {
	sample := &keySample{indexes: map[string]int32{}}
	selected := map[string]bool{}
	random := played.NewRandom(purposeSample)
	for _, stream := range played.Streams {
		dataset := stream.Dataset
		streamCount := float64(len(played.Streams))
		isRemovable := slices.ContainsFunc(listAliasingStreams(played, dataset), func(other *scenario.Stream) bool {
			return other.Weights[scenario.Delete] > 0 || other.Weights[scenario.Hold] > 0 && other.TTL > 0
		})
		add := func(instance int, index int64) {
			selected[string(dataset.AppendKey(nil, stream.FirstInstance+instance, index))] = isRemovable
		}
		hotIndexes := stream.NewChooser(0, 1).ListHotIndexes(hotKeysPerInstance)
		for instance := range min(stream.InstanceCount(), hotInstancesPerStream) {
			for _, index := range hotIndexes {
				add(instance, index)
			}
		}
		keyCount := int64(stream.InstanceCount()) * dataset.Count
		share := min(maxColdRate/streamCount/stream.Rate.Peak(), 1)
		count := max(int64(min(share*float64(keyCount), maxColdKeyCount/streamCount)), 1)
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
		sample.isRemovable = append(sample.isRemovable, selected[key])
	}
	return sample
}
