package handoff

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// importTransactions imports, from cursor on, the intents and commit records that a release record has omitted. They
// must be in place at Acquire, so done runs after the commit of the last part, or after the first error.
func (t *transfer) importTransactions(source *source, cursor []byte, done func(error)) {
	request := t.newExportRequest(t.route.Span, maxChunkBytes)
	request.Cursor = cursor
	request.IsTransactions = true
	source.export(t.service.priorityClient, t.route.ID, request, func(command *pb.ImportCommand, err error) {
		if err != nil || t.isRemoved {
			done(err)
			return
		}
		t.proposeImport(command, func(err error) {
			if err != nil || len(command.GetCursor()) == 0 {
				done(err)
			} else {
				t.importTransactions(source, command.GetCursor(), done)
			}
		})
	})
}
