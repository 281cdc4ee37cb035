package handoff

import (
	"slices"
	"time"
)

// An absent key costs the source no block, so the keys of holds are still fetched during a span fetch.
const (
	// absenceFetchInterval bounds the calls of a hundred targets.
	absenceFetchInterval = 30 * time.Millisecond
	// They need a chunk that has brought minChunkBytesPerKey for each hold of that time. More holds would take over half
	// as much of the source as the chunks, and fail more operations by delaying those than they save.
	minChunkBytesPerKey = 384
)

// absenceFetches schedules the fetches of the requests with [FetchRequest.ExpectsAbsence], one at a time.
type absenceFetches struct {
	startTime time.Duration
	isPending bool
	// operationCount is the operations that have arrived since the request of a chunk of chunkBytes. isAffordable is the
	// outcome of the previous chunk.
	operationCount, chunkBytes int
	isAffordable               bool
	// keyBytes and recordBytes are the totals of the answered calls.
	keyBytes, recordBytes int
}

func (a *absenceFetches) recordChunkRequest(chunkBytes int) {
	a.isAffordable = a.operationCount*minChunkBytesPerKey < a.chunkBytes
	a.operationCount = 0
	a.chunkBytes = chunkBytes
}

func (a *absenceFetches) recordAnswer(keyBytes, recordBytes int) {
	a.isPending = false
	a.keyBytes += keyBytes
	a.recordBytes += recordBytes
}

// isRefuted reports whether about one key in five has existed.
func (a *absenceFetches) isRefuted() bool { return a.recordBytes > a.keyBytes }

// startAbsenceFetch leaves out the requests whose first key is imported, because the data path has resumed those.
func (t *transfer) startAbsenceFetch(source *source) {
	a := &t.absence
	now := t.service.config.Platform.Monotonic()
	if !a.isAffordable || a.isRefuted() {
		return
	}
	if a.isPending || now < a.startTime+absenceFetchInterval || !t.budgets.fetches.hasCapacity() {
		return
	}
	a.startTime = now
	maxCount := maxFullFetchCount * fullFetchOperationCount
	if a.keyBytes == 0 { // The keys may exist.
		maxCount = minWaitingKeyCount
	}
	var requests []FetchRequest
	operationCount := 0
	t.fetchRequests = slices.DeleteFunc(t.fetchRequests, func(request FetchRequest) bool {
		isTaken := request.ExpectsAbsence && operationCount < maxCount && !t.spanState.CanServe(request.Key)
		if isTaken {
			requests = append(requests, request)
			operationCount += request.OperationCount
		}
		return isTaken
	})
	if len(requests) > 0 {
		keys := t.listMissingKeys(requests)
		a.isPending = len(keys) > 0
		t.fetchRecords(source, requests, keys)
	}
}
