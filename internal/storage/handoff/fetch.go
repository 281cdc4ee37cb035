package handoff

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A handoff has up to maxFetchCount fetches between request and commit, and up to maxFullFetchCount
	// if the later ones are full. Operations that arrive meanwhile share the next one.
	maxFetchCount     = 3
	maxFullFetchCount = 8
	// fullFetchOperationCount takes the source a few milliseconds, and maxFetchBytes bounds the records.
	fullFetchOperationCount = 1024
	maxFetchBytes           = 1 << 20
)

// FetchRequest is some operations that wait for their records.
type FetchRequest struct {
	// Operations is OperationCount encoded operations or chains, which are no scans and are in one span.
	Operations     []byte
	OperationCount int
	// HoldCount of them are puts on the condition that the key is absent.
	HoldCount int
	// Key is that of the first operation, and Generation that of the span.
	Key        []byte
	Generation keyspace.Generation
	// Done runs on the service's executor once the operations are worth another attempt. After a failure,
	// it may never run. Unless generation is 0, every record that the operations depend on and that the
	// source of the handoff at generation has is in the applied state.
	Done func(generation keyspace.Generation)
	// Postpone, unless it is nil, runs on that executor if the operations wait for the import of their whole span instead.
	// They are then worth another attempt once their keys are imported, and their wait shows no overload of the target.
	Postpone func()

	arrivalTime time.Duration
}

// fetchState schedules the fetches of one handoff.
type fetchState struct {
	// fetchRequests is oldest first. Only the data path's queue and timing.FetchTimeout bound it.
	fetchRequests []FetchRequest
	// fetchCount is the fetches between request and commit, and fetchedWeight the [sumWeights] of their requests.
	fetchCount, fetchedWeight int
}

// Fetch imports the records of request ahead of the sweep. It retains the request's slices.
func (s *Service) Fetch(request FetchRequest) {
	request.arrivalTime = s.config.Platform.Monotonic()
	s.mutex.Lock()
	s.fetchRequests = append(s.fetchRequests, request)
	s.mutex.Unlock()
	s.Notify()
}

// hasFetchBacklog reports whether operations arrive faster than the usual fetches take them.
func (t *transfer) hasFetchBacklog() bool { return t.fetchCount > maxFetchCount }

func (t *transfer) dropExpiredFetches() {
	now := t.service.config.Platform.Monotonic()
	for len(t.fetchRequests) > 0 && now-t.fetchRequests[0].arrivalTime > timing.FetchTimeout {
		t.fetchRequests = t.fetchRequests[1:]
	}
}

func (t *transfer) startFetches(source *source) {
	t.dropExpiredFetches()
	isSuspended := t.updateSpanFetch(source)
	for !isSuspended && len(t.fetchRequests) > 0 && t.fetchCount < maxFullFetchCount && t.budgets.fetches.hasCapacity() {
		requestCount := 0
		operationCount := 0
		for ; requestCount < len(t.fetchRequests) && operationCount < fullFetchOperationCount; requestCount++ {
			operationCount += t.fetchRequests[requestCount].OperationCount
		}
		if operationCount < fullFetchOperationCount && t.fetchCount >= maxFetchCount {
			return
		}
		keys := t.listMissingKeys(t.fetchRequests[:requestCount])
		isSuspended = len(keys) > 0 && t.updateSpanFetch(source)
		if !isSuspended {
			requests := slices.Clone(t.fetchRequests[:requestCount])
			t.fetchRequests = slices.Delete(t.fetchRequests, 0, requestCount)
			t.fetchRecords(source, requests, keys)
		}
	}
	if isSuspended && t.isFetchingSpan() {
		t.postponeFetches()
	}
}

// listMissingKeys also sets keysPerOperation.
func (t *transfer) listMissingKeys(requests []FetchRequest) (encodedKeys []byte) {
	operations := make([][]byte, len(requests))
	for index := range requests {
		operations[index] = requests[index].Operations
	}
	replica := t.service.config.Replica
	encodedKeys = replica.ListMissingKeys(operations...)
	t.keysPerOperation = float64(replica.CountDataKeys(encodedKeys)) / float64(max(countOperations(requests), 1))
	return encodedKeys
}

func countOperations(requests []FetchRequest) (operationCount int) {
	for index := range requests {
		operationCount += requests[index].OperationCount
	}
	return operationCount
}

func (t *transfer) fetchRecords(source *source, requests []FetchRequest, keys []byte) {
	if len(keys) == 0 {
		completeFetchRequests(requests, t.route.Generation)
		return
	}
	t.fetchCount++
	t.fetchedWeight += sumWeights(requests)
	t.budgets.fetches.callCount++
	message := t.newExportRequest(t.route.Span, maxFetchBytes)
	message.Keys = keys
	source.export(t.service.priorityClient, t.route.ID, message, func(command *pb.ImportCommand, err error) {
		t.budgets.fetches.recordAnswer(len(command.GetData()))
		finish := func(err error) { t.endFetch(requests, command.GetIsTruncated(), err) }
		switch {
		case t.isRemoved:
		case err != nil || len(command.GetData()) == 0: // Writes of absent keys need no import.
			finish(err)
		default:
			t.proposeImport(command, finish)
		}
	})
}

func (t *transfer) endFetch(requests []FetchRequest, isTruncated bool, err error) {
	t.fetchCount--
	t.fetchedWeight -= sumWeights(requests)
	switch {
	case err != nil:
		t.fetchRequests = slices.Insert(t.fetchRequests, 0, requests...)
	case isTruncated:
		completeFetchRequests(requests, 0)
	default:
		completeFetchRequests(requests, t.route.Generation)
	}
	t.service.resume(err)
}

func completeFetchRequests(requests []FetchRequest, generation keyspace.Generation) {
	for index := range requests {
		requests[index].Done(generation)
	}
}
