package handoff

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// resultChunkBytes takes the target about a millisecond to merge.
const resultChunkBytes = 128 << 10

// resultState schedules the import of the results and the old sessions that the release record leaves out. Only an
// operation whose reply was lost, or whose session is no longer current, waits for them.
type resultState struct {
	resultCursor       []byte
	isImportingResults bool
}

// startResultImport imports one chunk at a time, because the last one says that all have been imported.
func (t *transfer) startResultImport(source *source) {
	if !t.spanState.LacksResults || t.isImportingResults || !t.budgets.results.hasCapacity() {
		return
	}
	// A piece of a superseded handoff may have to be released, which needs the results.
	if t.isUrgent() && (t.isDraining() || t.awaitsSpanChunks()) && !t.isSuperseded() {
		t.service.scheduleRetry(retryDelay) // The clients have yet to acknowledge most of the results.
		return
	}
	t.isImportingResults = true
	t.budgets.results.callCount++
	client := t.service.sweepClient
	maxBytes := resultChunkBytes
	if t.isSuperseded() { // The operations of a piece that awaits its Release are still on an overloaded group.
		maxBytes = maxChunkBytes
	}
	if t.isSuperseded() || t.isFetchingSpan() {
		client = t.service.priorityClient
	}
	request := t.newExportRequest(t.route.Span, maxBytes)
	request.Cursor = t.resultCursor
	request.IsResults = true
	source.export(client, t.route.ID, request, func(command *pb.ImportCommand, err error) {
		t.budgets.results.recordAnswer(len(command.GetData()))
		finish := func(err error) {
			t.isImportingResults = false
			if err == nil {
				t.resultCursor = command.GetCursor()
			}
			t.service.resume(err)
		}
		if err != nil || t.isRemoved {
			finish(err)
			return
		}
		t.proposeImport(command, finish)
	})
}
