package handoff

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxFetchCount bounds, per handoff, the fetches between request and commit. Operations that
	// arrive meanwhile share the next one.
	maxFetchCount = 3
	// maxFetchOperationBytes is about 1,500 gets, and maxFetchBytes bounds their records.
	maxFetchOperationBytes = 48 << 10
	maxFetchBytes          = 1 << 20
	// fetchTimeout is the age at which a request is dropped. The data path has refused its operations.
	fetchTimeout = timing.FetchTimeout
)

// fetchRequest is some operations that wait for their records.
type fetchRequest struct {
	key, operations []byte
	arrivalTime     time.Duration
	done            func()
}

// fetchState schedules the fetches of one handoff.
type fetchState struct {
	// fetchRequests is oldest first. Only the data path's queue and fetchTimeout bound it.
	fetchRequests []fetchRequest
	fetchCount    int
	// fetchedBytes is the size of the records fetched since the latest chunk of the sweep began.
	fetchedBytes int
}

// Fetch imports the records that the encoded operations depend on, ahead of the sweep. The operations
// are no scans and are in one segment; key is the first one's. It retains both arguments. done runs on
// the service's executor once the operations are worth another attempt; after a failure, it may never run.
func (s *Service) Fetch(key, operations []byte, done func()) {
	request := fetchRequest{key: key, operations: operations, arrivalTime: s.config.Platform.Monotonic(), done: done}
	s.mutex.Lock()
	s.fetchRequests = append(s.fetchRequests, request)
	s.mutex.Unlock()
	s.Notify()
}

// getFetchDelay returns how long the oldest request has waited for its fetch to start.
func (t *transfer) getFetchDelay() time.Duration {
	if len(t.fetchRequests) == 0 {
		return 0
	}
	return t.service.config.Platform.Monotonic() - t.fetchRequests[0].arrivalTime
}

func (t *transfer) startFetches(source *source) {
	for t.getFetchDelay() > fetchTimeout {
		t.fetchRequests = t.fetchRequests[1:]
	}
	for len(t.fetchRequests) > 0 && t.fetchCount < maxFetchCount {
		replica := source.selectReplica(sparseExport)
		if replica == nil {
			t.service.scheduleRetry(retryDelay)
			return
		}
		var operations []byte
		count := 0
		for ; count < len(t.fetchRequests) && len(operations) < maxFetchOperationBytes; count++ {
			operations = append(operations, t.fetchRequests[count].operations...)
		}
		requests := slices.Clone(t.fetchRequests[:count])
		t.fetchRequests = slices.Delete(t.fetchRequests, 0, count)
		// A key that is used again is probably hot. Once its interval is imported, it needs no holding.
		if sample := requests[0].key; t.pullCount == 0 && len(t.waitingKeys) == 0 && t.service.config.Replica.IsCached(sample) {
			t.addWaitingKey(sample)
		}
		if keys := t.service.config.Replica.ListMissingKeys(operations); len(keys) > 0 {
			t.fetchKeys(source, replica, keys, requests)
		} else {
			completeFetchRequests(requests)
		}
	}
}

func (t *transfer) fetchKeys(source *source, replica *sourceReplica, keys []byte, requests []fetchRequest) {
	finish := func(err error) {
		t.fetchCount--
		if err == nil {
			completeFetchRequests(requests)
		} else {
			t.fetchRequests = slices.Insert(t.fetchRequests, 0, requests...)
		}
		t.service.resume(err)
	}
	t.fetchCount++
	message := &pb.ExportRequest{Route: pb.NewRoute(t.route), Interval: pb.NewSpan(t.route.Span), MaxBytes: maxFetchBytes, Keys: keys}
	source.export(t.service.priorityClient, replica, message, func(command *pb.ImportCommand, err error) {
		if err != nil || t.isRemoved {
			finish(err)
			t.service.Notify() // Another replica may answer at once.
			return
		}
		t.fetchedBytes += len(command.GetData())
		t.service.budget.refund(float64(sweepBytesPerFetchedByte * len(command.GetData())))
		t.proposeImport(command, finish)
	})
}

func completeFetchRequests(requests []fetchRequest) {
	for index := range requests {
		requests[index].done()
	}
}
