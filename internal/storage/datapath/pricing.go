package datapath

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// maxUnpricedRatio is the size of results, relative to their requests, up to which gets cost no more than
// their estimate: about 400 bytes for a get of a 24-byte key.
const maxUnpricedRatio = 12

// priceReads tells the sampler what the reads in operations have cost, given their outcome.
func (s *Server) priceReads(operations []byte, outcome *store.Outcome) {
	results, scans := outcome.Results, outcome.Scans
	if len(scans) == 0 && len(results) <= maxUnpricedRatio*len(operations) {
		return
	}
	var operation wire.Operation
	var result wire.Result
	for len(results) > 0 {
		resultSize, _ := result.Decode(results) // The store has encoded it.
		results = results[resultSize:]
		// Results are in the order of their operations, some of which have none.
		for isFound := false; !isFound; isFound = operation.Sequence == result.Sequence {
			size, err := operation.Decode(operations)
			if err != nil {
				return
			}
			operations = operations[size:]
		}
		visitedCount := 0
		if len(scans) > 0 && scans[0].Sequence == result.Sequence {
			visitedCount = scans[0].VisitedCount
			scans = scans[1:]
		}
		s.config.Sampler.RecordRead(&operation, resultSize, visitedCount)
	}
}
