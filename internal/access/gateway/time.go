package gateway

import (
	"errors"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// clockKey stands for any group in a batch. It is too long for a key of a client.
var clockKey = make([]byte, wire.MaxKeySize+1)

func (s *batchOperation) readsClock() bool { return len(s.request.Key) == len(clockKey) }

var replyTime = newReply(func(output *resp.Writer, s *batchOperation) { writeTime(output, s.clusterTime) })

// runTime replies with the clock that expires keys, which it reads from a group.
func runTime(c *scope, _ [][]byte) {
	get := getMetadata
	switch {
	case c.run != nil:
		writeTime(c.reply(), c.getView().Time())
	case c.isInTransaction:
		get.Key = c.connection.pipeline.batch.transaction.firstKey // Another key would change the anchor and the key count.
		c.queueOperation(&get, replyTime)
	default:
		get.Key = clockKey
		c.connection.pipeline.queueOperation(&get, replyTime)
	}
}

// submitClockRead submits s to a group that answers. The engine finds a silent one by the first attempt, which
// gets only a part of the time.
func (b *batch) submitClockRead(s *batchOperation, deadline time.Duration) {
	engine := b.connection.engine
	caller := b.connection.caller
	submit := func(deadline time.Duration, callback dispatch.Callback) {
		get := getMetadata
		get.Key = engine.SelectAnsweringKey()
		if err := caller.Submit(&get, deadline, callback, uint64(s.token)); err != nil {
			b.storeOperationResult(s, nil, err)
		}
	}
	b.pendingCount.Add(1)
	firstDeadline := min(deadline, b.submitTime+b.connection.server.getSlowAge())
	submit(firstDeadline, func(token uint64, result *wire.Result, err error) {
		if errors.Is(err, dispatch.ErrTimeout) || errors.Is(err, dispatch.ErrOverloaded) {
			submit(deadline, b.callback)
		} else {
			b.storeResult(token, result, err)
		}
	})
}

func writeTime(output *resp.Writer, now int64) {
	output.WriteArrayHeader(2)
	output.WriteStrings(strconv.FormatInt(now/1000, 10), strconv.FormatInt(now%1000*1000, 10))
}
