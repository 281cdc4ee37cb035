package datapath

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// maxUnpricedRatio is the size of results, relative to their requests, up to which gets cost no more than
// their estimate: about 400 bytes for a get of a 24-byte key.
const maxUnpricedRatio = 12

// maxPricedWriteRunSize bounds the runSize of a batch of writes, whose results may arrive in many parts. A failed
// condition and a transaction return values too.
const maxPricedWriteRunSize = 16 << 10

// priceReads tells the sampler what operations have cost, given the outcome of runSize bytes of them.
func (s *Server) priceReads(operations []byte, runSize int, outcome *store.Outcome) {
	results := outcome.Results
	scans := outcome.Scans
	if len(scans) == 0 && len(results) <= maxUnpricedRatio*runSize {
		return
	}
	finder := operationFinder{operations: operations}
	var result wire.Result
	for len(results) > 0 {
		resultSize, _ := result.Decode(results) // The store has encoded it.
		results = results[resultSize:]
		operation := finder.findOperation(result.Sequence)
		visitedCount := 0
		if len(scans) > 0 && scans[0].Sequence == result.Sequence {
			visitedCount = scans[0].VisitedCount
			scans = scans[1:]
			s.config.Sampler.RecordScan(operation.Key, sampler.EstimateSingleCost(operation), func() []byte {
				return findLastKey(result.Value)
			})
		}
		s.config.Sampler.RecordRead(operation, resultSize, visitedCount)
	}
}

// findLastKey returns the last key of a [wire.ScanPage] that the store has encoded, or nil if it is empty.
func findLastKey(encodedPage []byte) []byte {
	var page wire.ScanPage
	var record wire.Record
	for err := page.Decode(encodedPage); err == nil && len(page.Records) > 0; {
		var size int
		size, err = record.Decode(page.Records)
		page.Records = page.Records[size:]
	}
	return record.Key
}

// operationFinder finds the operations of results. Those are in the order of their operations, except that
// reads from the disk follow reads from the cache.
type operationFinder struct {
	operations []byte
	offset     int
	operation  wire.Operation
}

// findOperation continues after the previous match, and wraps around. It returns the last operation that it
// has visited if none has sequence.
func (f *operationFinder) findOperation(sequence uint64) *wire.Operation {
	for visitedSize := 0; visitedSize < len(f.operations); {
		size, _ := f.operation.Decode(f.operations[f.offset:]) // The dispatcher has validated them.
		visitedSize += size
		f.offset = (f.offset + size) % len(f.operations)
		if f.operation.Sequence == sequence {
			break
		}
	}
	return &f.operation
}
