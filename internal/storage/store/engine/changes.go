package engine

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Epoch identifies an interval in which the engine remembers which keys have changed.
type Epoch uint64

// GetEpoch returns the current epoch. The caller holds the mutex.
func (e *Engine) GetEpoch() Epoch { return e.epoch }

// VisitChanges calls visit at least for each key of span that [Writer.Put] has changed in the current epoch.
// The last call for a key has its current record. The caller holds the mutex.
func (e *Engine) VisitChanges(span keyspace.Span, visit func(key []byte, record *Record)) {
	var record Record
	layers := e.cache.GetDirtyLayers()
	for index, layer := range slices.Backward(layers) {
		iterator := layer.NewIterator(span)
		for key := iterator.Next(&record); key != nil; key = iterator.Next(&record) {
			if index == 0 || !layers[0].IsDeleted(key) {
				visit(key, &record)
			}
		}
	}
}
