package gateway

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

func (c *connection) newBulkRequest(deadline time.Duration) coordinator.BulkRequest {
	return coordinator.BulkRequest{
		Sender:      c.caller,
		Deadline:    deadline,
		MaxDeadline: c.backlog.getMaxDeadline(),
	}
}

// startLargeRead runs b, which has only gets and owns their keys, as a bulk read, unless refusal fails it.
func (b *batch) startLargeRead(deadline time.Duration, refusal error) {
	c := b.connection
	request := coordinator.BulkRead{BulkRequest: c.newBulkRequest(deadline), HasReadRole: c.role < transport.RoleWrite}
	request.Gets = make([]coordinator.BulkGet, 0, len(b.operations))
	b.indexByToken = b.indexByToken[:0]
	for index := range b.operations {
		if s := &b.operations[index]; s.source == index {
			request.Gets = append(request.Gets, coordinator.BulkGet{Key: s.request.Key, OmitsValue: !returnsValue(&s.request)})
			b.indexByToken = append(b.indexByToken, int32(index))
		}
	}
	storeResults := func(valueBytes int, err error) {
		b.addValueBytes(valueBytes)
		b.transaction.err = err
		for token, index := range b.indexByToken {
			b.operations[index].result = request.Gets[token].Result
			b.operations[index].isFinished.Store(true)
		}
		b.finishOperation()
	}
	b.pendingCount.Add(1)
	if refusal != nil {
		storeResults(0, refusal)
	} else {
		c.coordinator.ReadBulk(request, storeResults)
	}
}
