package handoff

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// resultChunkBytes takes the target about a millisecond to merge.
const resultChunkBytes = 128 << 10

// resultState schedules the import of the results that the release record leaves out. Only an operation
// whose reply was lost waits for them.
type resultState struct {
	resultCursor       []byte
	isImportingResults bool
}

// startResultImport imports one chunk at a time, because the last one says that all have been imported.
func (t *transfer) startResultImport(source *source) {
	if !t.segment.LacksResults || t.isImportingResults {
		return
	}
	replica := source.selectReplica(intervalExport)
	if replica == nil {
		t.service.scheduleRetry(retryDelay)
		return
	}
	t.isImportingResults = true
	request := &pb.ExportRequest{
		Route: pb.NewRoute(t.route), Interval: pb.NewSpan(t.route.Span), MaxBytes: resultChunkBytes,
		Cursor: t.resultCursor, IsResults: true,
	}
	source.export(t.service.sweepClient, replica, request, func(command *pb.ImportCommand, err error) {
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
