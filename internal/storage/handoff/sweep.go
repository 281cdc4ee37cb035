package handoff

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxSweepCount bounds, per handoff, the chunks between request and commit. The source exports one while
// the target commits the other.
const maxSweepCount = 2

// sweepState schedules the import of everything that no operation waits for.
type sweepState struct {
	// claimed is the keys that are imported or whose import has been proposed.
	claimed keyspace.Intervals
	// parts is the keys that need several chunks each, because of their idempotency records. The last is next.
	parts []*keyPart
	sizer chunkSizer
	// creditBytes is what the sweep may import beyond the target's pace.
	creditBytes int
	sweepCount  int
	// isSweepBlocked is set while the start of the next chunk is unknown.
	isSweepBlocked bool
}

// keyPart is where the export of one key continues.
type keyPart struct {
	key, cursor []byte
	// isAwaited is set if a scan waits for the key.
	isAwaited bool
}

// sweepChunk is one export of the sweep and the import of its result.
type sweepChunk struct {
	interval  keyspace.Span
	part      *keyPart // Nil unless the chunk continues one.
	size      int
	startTime time.Duration
	// isPaced is set if minPace allowed the chunk, and isSpare if the target's spare capacity did.
	isPaced bool
	isSpare bool
}

func (t *transfer) startSweep(source *source) {
	now := t.service.config.Platform.Monotonic()
	t.sizer.recordOverload(t.getLastWaitTime(now))
	gap, found := t.claimed.FindFirstGap(t.route.Span)
	if !found || t.isSweepBlocked || t.sweepCount == maxSweepCount || !t.budgets.sweeps.hasCapacity() {
		return
	}
	// The sweep reads across the intervals that pulls have covered. Limited to the gaps between them,
	// its chunks shrink until round trips bound the import.
	chunk := sweepChunk{interval: keyspace.Span{Start: gap.Start, End: t.route.End}, startTime: now}
	if len(t.parts) > 0 {
		chunk.part = t.parts[len(t.parts)-1]
		chunk.interval.Start = chunk.part.key
	}
	pace := &t.service.pace
	chunk.isSpare = pace.hasSpareCapacity(now) && t.service.hasSpareDiskSpace()
	chunk.size = t.selectChunkSize(chunk)
	chunk.isPaced = chunk.size == minChunkBytes && now >= pace.nextChunkTime
	if chunk.size == 0 {
		return
	}
	if chunk.isSpare {
		pace.spareChunkCount++
	}
	t.sweepCount++
	t.budgets.sweeps.callCount++
	t.isSweepBlocked = true
	request := t.newExportRequest(chunk.interval, chunk.size)
	if chunk.part != nil {
		request.Cursor = chunk.part.cursor
	}
	handleAnswer := func(command *pb.ImportCommand, err error) {
		switch {
		case t.isRemoved || err != nil:
			t.isSweepBlocked = false
			t.endChunk(chunk, err)
		default:
			t.importChunk(chunk, command)
		}
	}
	if t.isFetchingSpan() { // No fetch needs the open connections, and new ones would cost the source handshakes.
		source.exportFromAnyReplica(t.service.priorityClient, request, handleAnswer)
	} else {
		source.export(t.service.sweepClient, t.route.ID, request, handleAnswer)
	}
}

// addCredit raises the sweep's pace for operationCount operations on its span.
func (t *transfer) addCredit(now time.Duration, operationCount int) {
	bytesPerOperation := creditPerOperation
	if t.sizer.isOverloadLasting(now) {
		bytesPerOperation = overloadCreditPerOperation
	}
	t.creditBytes = min(t.creditBytes+bytesPerOperation*operationCount, maxChunkBytes)
}

// getLastWaitTime returns when the target's clients last had to wait.
func (t *transfer) getLastWaitTime(now time.Duration) time.Duration {
	if t.hasFetchBacklog() || t.hasPullBacklog() || t.service.config.Replica.IsOverloaded() {
		return now
	}
	return t.service.pace.shedTime
}

// selectChunkSize returns 0 if chunk has to wait, and then arranges for another call.
func (t *transfer) selectChunkSize(chunk sweepChunk) int {
	service := t.service
	now := chunk.startTime
	size := t.sizer.size
	switch {
	case service.config.Replica.GetWritableBytes() < 0: // The reserve is left to the records that operations wait for.
		service.scheduleRetry(retryDelay)
		return 0
	case t.isFetchingSpan() && !service.config.Replica.IsOverloaded():
		return t.takeSpanChunkSize()
	case t.sizer.isOverloadLasting(now) && chunk.part == nil: // No cut can divide the key of a part.
		size = maxChunkBytes
	case service.config.Replica.IsOverloaded():
		service.scheduleRetry(retryDelay)
		return 0
	case size == minChunkBytes && t.sweepCount > 0:
		return 0
	}
	if t.isDraining() {
		t.creditBytes = 0
	}
	switch {
	case chunk.isSpare || t.hasPullBacklog() || chunk.part != nil && chunk.part.isAwaited:
		return size
	case t.creditBytes >= minChunkBytes || now >= service.pace.nextChunkTime:
		return min(size, max(t.creditBytes, minChunkBytes))
	default:
		delay := min(service.pace.nextChunkTime-now, retryDelay)
		if spareDelay := service.pace.nextSpareTime - now; spareDelay > 0 {
			delay = min(delay, spareDelay)
		}
		service.scheduleRetry(delay)
		return 0
	}
}

// importChunk lets the next export start while command commits. After a part of a key it waits, because
// the last part marks the key as imported.
func (t *transfer) importChunk(chunk sweepChunk, command *pb.ImportCommand) {
	size := len(command.GetData())
	t.budgets.sweeps.recordAnswer(size)
	t.missingBytes -= int64(size)
	usedCredit := min(t.creditBytes, size)
	t.creditBytes -= usedCredit
	chargedBytes := size - usedCredit
	if !chunk.isPaced { // An unpaced chunk would otherwise delay the other sweeps long after its end.
		chargedBytes = min(chargedBytes, 2*minChunkBytes)
	}
	if !chunk.isSpare {
		t.service.pace.charge(chunk.startTime, chargedBytes)
	}
	if len(command.GetCursor()) == 0 {
		t.isSweepBlocked = false
		t.importInterval(command, func(err error) { t.endChunk(chunk, err) })
		return
	}
	t.proposeImport(command, func(err error) {
		t.isSweepBlocked = false
		if err == nil {
			t.getPart(chunk.interval.Start).cursor = command.GetCursor()
		}
		t.endChunk(chunk, err)
	})
}

// importInterval claims the interval of command, and imports it.
func (t *transfer) importInterval(command *pb.ImportCommand, done func(error)) {
	t.claimed = t.claimed.Add(command.GetInterval().Decode())
	t.parts = slices.DeleteFunc(t.parts, func(part *keyPart) bool { return t.claimed.Contains(part.key) })
	t.proposeImport(command, func(err error) {
		if err != nil {
			t.claimed = t.service.config.Replica.Ownership().Find(t.route.Start).Imported
		}
		done(err)
	})
	t.service.Notify()
}

// getPart returns the part of key, which it adds if necessary.
func (t *transfer) getPart(key []byte) *keyPart {
	index := slices.IndexFunc(t.parts, func(part *keyPart) bool { return bytes.Equal(part.key, key) })
	if index >= 0 {
		return t.parts[index]
	}
	t.parts = append(t.parts, &keyPart{key: key})
	return t.parts[len(t.parts)-1]
}

func (t *transfer) endChunk(chunk sweepChunk, err error) {
	t.sweepCount--
	now := t.service.config.Platform.Monotonic()
	if chunk.isSpare {
		t.service.pace.endSpareChunk(chunk.startTime, now)
	}
	if err == nil {
		isIdle := t.service.pace.isIdle(chunk.startTime)
		t.sizer.recordChunk(chunk.size, now-chunk.startTime, t.getLastWaitTime(now) > chunk.startTime, isIdle)
	}
	t.service.resume(err)
}
