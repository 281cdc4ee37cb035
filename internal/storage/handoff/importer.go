package handoff

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	pullBytes = 16 << 10
	// pacedSweepBytes takes about a fifth of a millisecond to export or apply, and urgentSweepBytes four
	// times that.
	pacedSweepBytes  = 32 << 10
	urgentSweepBytes = 128 << 10
	// demandedSweepBytes bounds the chunks of a span whose operations need the sweep to end. Those commit
	// behind a chunk, so larger or pipelined ones delay them by more than they save.
	demandedSweepBytes = 512 << 10
	// backlogSweepBytes applies while pulls do not keep up, and during a lasting overload.
	backlogSweepBytes = 1 << 20
	// maxPullCount and maxSweepCount bound, per handoff, the chunks between request and commit. A
	// priority pull waits in the log behind at most that much.
	maxPullCount  = 8
	maxSweepCount = 3
	// maxIdleChunkTime is the time from a chunk's request to its commit above which the source or the
	// target has a queue. An urgent sweep then has one chunk at a time, so clients get the rest.
	maxIdleChunkTime = 5 * time.Millisecond
	// A sweep is unpaced while backlogKeyCount keys are queued behind the pulls, a request has been
	// queued behind the fetches for backlogFetchDelay, or fetches wait for the source's disk.
	backlogKeyCount   = 256
	backlogFetchDelay = 40 * time.Millisecond
)

// importState schedules the exports of one handoff.
type importState struct {
	waitingKeys [][]byte // Oldest first.
	// claimed is the keys that are imported or whose import has been proposed.
	claimed keyspace.Intervals
	// pullStarts holds the key of each unanswered pull. Where its interval ends is not known yet.
	pullStarts [][]byte
	// isSweeping is set while a sweep's export is unanswered.
	isSweeping            bool
	pullCount, sweepCount int
	// isQueueing is set if the latest chunk of the sweep exceeded maxIdleChunkTime.
	isQueueing bool
}

// chunkRequest is one export and the import of its result.
type chunkRequest struct {
	source    *source
	interval  keyspace.Span
	cursor    []byte
	maxBytes  int
	isPull    bool
	isPaced   bool
	startTime time.Duration
}

func (t *transfer) addWaitingKey(key []byte) {
	if len(t.waitingKeys) < maxWaitingKeys && !t.claimed.Contains(key) {
		t.waitingKeys = append(t.waitingKeys, key)
	}
}

// startExports starts priority pulls, then the sweep, up to their limits.
func (t *transfer) startExports(source *source) {
	for len(t.waitingKeys) > 0 && t.pullCount < maxPullCount {
		if interval, isNeeded := t.planPull(t.waitingKeys[0]); isNeeded &&
			!t.startChunk(chunkRequest{source: source, interval: interval, maxBytes: pullBytes, isPull: true}) {
			return
		}
		t.waitingKeys = t.waitingKeys[1:]
	}
	gap, found := t.claimed.FindFirstGap(t.route.Span)
	if !found || t.isSweeping || t.sweepCount == maxSweepCount {
		return
	}
	// The sweep reads across the intervals that pulls have covered. Limited to the gaps between them,
	// its chunks shrink until round trips bound the import (journal/handoff.md).
	request := chunkRequest{source: source, interval: keyspace.Span{Start: gap.Start, End: t.route.End}}
	// The pieces of an urgent handoff are hot, but the scheduler has just sized them.
	isUrgent := slices.Contains(t.service.directive.Load().GetUrgentRouteIds(), uint64(t.route.ID))
	isDemanded := t.getFetchDelay() >= backlogFetchDelay || source.isDiskBound() || !isUrgent && t.isLargeAndHot()
	switch {
	case len(t.waitingKeys) >= backlogKeyCount, t.service.load.isOverloadedByImportingSpans():
		request.maxBytes = backlogSweepBytes
	case !isDemanded && !isUrgent:
		request.maxBytes, request.isPaced = pacedSweepBytes, true
	case t.isQueueing && t.sweepCount > 0:
		return
	case isDemanded:
		request.maxBytes = demandedSweepBytes
	default:
		request.maxBytes = min(max(urgentSweepBytes, sweepBytesPerFetchedByte*t.fetchedBytes), demandedSweepBytes)
	}
	t.startChunk(request)
}

// isLargeAndHot reports whether the span may need a cut before a slower sweep would end.
func (t *transfer) isLargeAndHot() bool {
	t.service.mutex.Lock()
	defer t.service.mutex.Unlock()
	return t.load.isHot && t.service.importedBytes[t.route.ID] >= minHotSweepBytes
}

// planPull returns the interval from key to the next claimed key or unanswered pull.
func (t *transfer) planPull(key []byte) (interval keyspace.Span, isNeeded bool) {
	interval, found := t.claimed.FindFirstGap(keyspace.Span{Start: key, End: t.route.End})
	if !found || !bytes.Equal(interval.Start, key) {
		return interval, false
	}
	for _, start := range t.pullStarts {
		if bytes.Equal(start, key) {
			return interval, false
		}
		if interval.Contains(start) {
			interval.End = start
		}
	}
	return interval, true
}

// startChunk returns false, and schedules a retry, if no replica or no budget is available.
func (t *transfer) startChunk(request chunkRequest) bool {
	service := t.service
	request.startTime = service.config.Platform.Monotonic()
	if request.isPaced && (service.config.Replica.IsOverloaded() || !service.budget.refill(request.startTime, service.load.isIdle(request.startTime))) {
		service.scheduleRetry(paceInterval)
		return false
	}
	replica := request.source.selectReplica(intervalExport)
	if replica == nil {
		service.scheduleRetry(retryDelay)
		return false
	}
	if request.isPaced {
		service.budget.charge(float64(request.maxBytes))
	}
	t.countChunk(request, 1)
	if request.isPull {
		t.pullStarts = append(t.pullStarts, request.interval.Start)
	} else {
		t.isSweeping, t.fetchedBytes = true, 0
	}
	t.exportChunk(request, replica)
	return true
}

func (t *transfer) countChunk(request chunkRequest, delta int) {
	if request.isPull {
		t.pullCount += delta
	} else {
		t.sweepCount += delta
	}
}

func (t *transfer) exportChunk(request chunkRequest, replica *sourceReplica) {
	service := t.service
	client := service.sweepClient
	if request.isPull {
		client = service.priorityClient
	}
	message := &pb.ExportRequest{
		Route: pb.NewRoute(t.route), Interval: pb.NewSpan(request.interval), MaxBytes: uint32(request.maxBytes), Cursor: request.cursor,
	}
	request.source.export(client, replica, message, func(command *pb.ImportCommand, err error) {
		if request.isPaced {
			service.budget.refund(float64(request.maxBytes - len(command.GetData())))
		}
		switch {
		case t.isRemoved:
		case err != nil:
			service.config.Logger.Debug("export failed", "route", t.route.ID, "error", err)
			t.abandonChunk(request)
		case len(command.GetCursor()) > 0:
			t.importPart(request, replica, command)
		default:
			t.importChunk(request, command)
		}
	})
}

func (t *transfer) endExport(request chunkRequest) {
	if request.isPull {
		t.pullStarts = slices.DeleteFunc(t.pullStarts, func(start []byte) bool { return bytes.Equal(start, request.interval.Start) })
	} else {
		t.isSweeping = false
	}
}

func (t *transfer) abandonChunk(request chunkRequest) {
	t.endExport(request)
	t.countChunk(request, -1)
	if request.isPull {
		t.waitingKeys = slices.Insert(t.waitingKeys, 0, request.interval.Start)
	}
	t.service.Notify()
}

// importChunk lets the next export start while command commits.
func (t *transfer) importChunk(request chunkRequest, command *pb.ImportCommand) {
	t.endExport(request)
	t.claimed = t.claimed.Add(command.GetInterval().Decode())
	t.proposeImport(command, func(err error) {
		t.countChunk(request, -1)
		if !request.isPull {
			t.isQueueing = t.service.config.Platform.Monotonic()-request.startTime > maxIdleChunkTime
		}
		if err != nil {
			t.claimed = t.service.config.Replica.Ownership().Find(t.route.Start).Imported
		}
		t.service.resume(err)
	})
	t.service.Notify()
}

// importPart continues with the next part of a key only after this one has been applied, because
// the last part marks the key as imported.
func (t *transfer) importPart(request chunkRequest, replica *sourceReplica, command *pb.ImportCommand) {
	t.proposeImport(command, func(err error) {
		if err != nil || t.isRemoved {
			t.abandonChunk(request)
			return
		}
		request.cursor, request.isPaced = command.GetCursor(), false
		t.exportChunk(request, replica)
	})
}

func (t *transfer) proposeImport(command *pb.ImportCommand, done func(error)) {
	service := t.service
	service.mutex.Lock()
	service.importedBytes[t.route.ID] += uint64(len(command.GetData()))
	service.mutex.Unlock()
	service.propose(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}}, done)
}
