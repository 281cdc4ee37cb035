package gateway

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// operationsPerYield is the number of operations of a large read that take about a millisecond to queue or to answer.
const operationsPerYield = 2048

// yieldPeriodically follows operation number count of a batch. While a goroutine is runnable, Go polls the network only
// every 10 ms, and each round of another client's transaction would wait as long. So this one sleeps.
func yieldPeriodically(count int) {
	if count%operationsPerYield == 0 {
		time.Sleep(50 * time.Microsecond)
	}
}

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
