package gateway

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// watchAbsentKeys gives a revision to those of keys that have none, so that EXEC notices if they are created and
// removed again.
func (c *connection) watchAbsentKeys(keys []watchedKey) (err error) {
	for index := range keys {
		if keys[index].revision != 0 {
			continue
		}
		watch := wire.NewWatch(keys[index].key)
		c.pipeline.queueOperation(&watch, func(_ *output, s *batchOperation) {
			keys[index].revision = s.result.Revision
			if s.err != nil {
				err = s.err
			}
		})
	}
	c.pipeline.finishBatches()
	if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
		return &dispatch.Error{Cause: failure.Cause} // A watch changes no record, so it has no unknown outcome.
	}
	return err
}
