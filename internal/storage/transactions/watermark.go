package transactions

import "github.com/hollowbrook/hollowbrook/internal/base/keyspace"

// VisitWriteIntents calls visit for each intent of span that changes its key or stores a record if it commits.
func (t *Table) VisitWriteIntents(span keyspace.Span, visit func(*Intent)) {
	if t.intentCount == 0 {
		return
	}
	t.visitLocks(span, func(l *lock) bool {
		for _, intent := range l.intents {
			if intent.IsWrite || intent.HasPendingRecord() {
				visit(intent)
			}
		}
		return true
	})
}
