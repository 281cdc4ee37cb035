package store

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine"

const (
	// minPreloadMissCount is the blocks read for one entry from which the next entry is preloaded.
	minPreloadMissCount  = 8
	maxOperationsPerMiss = 16
)

// preloadRecords caches the records that entry will read, if the previous entry read the disk.
// It only saves time, so it leaves every error for the application of the entry to find.
func (a *applier) preloadRecords(entry []byte) {
	// Filters answer for new keys, apart from false positives in proportion to the entry's size.
	isCold := a.missCount >= minPreloadMissCount && a.missCount*maxOperationsPerMiss >= a.operationCount
	a.missCount = 0
	a.operationCount = 0
	if !isCold {
		return
	}
	if version, kind, body, err := decodeEntryHeader(entry); err == nil && kind == kindOperations {
		a.findMisses(body, version)
		_, _ = a.loader.LoadSome(func([]byte, *engine.Record) {})
		a.missCount = a.loader.CountLoadedBlocks()
	}
}

func (a *applier) findMisses(body []byte, version byte) {
	a.store.mutex.RLock()
	defer a.store.mutex.RUnlock()
	a.loader.Begin()
	for len(body) > 0 {
		var batch batch
		batch, body, _ = decodeBatch(body, version)
		for rest := batch.operations; len(rest) > 0; {
			operations, err := a.prefetched.decode(rest, &a.writer.Reader)
			if err != nil {
				return
			}
			for index := range operations {
				operation := &operations[index]
				rest = rest[len(operation.encoded):]
				if operation.Opcode.IsTransactional() {
					a.transactions.preloadSteps(operations[index:])
				} else if operation.NeedsRecord() {
					a.loader.LookUp(operation.dataKey, nil, &a.current)
				}
			}
		}
	}
	_ = a.loader.EndLookUps()
}
