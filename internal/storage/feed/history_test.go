package feed

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The apply loop calls Add and Trim for each handoff. The allocated bytes stand for the work, because they do not
// depend on the host's speed.
func TestCostOfAMoveIsIndependentOfTheHistory(t *testing.T) {
	const historyLength, measuredCount, maxBytesPerMove = 10_000, 50, 100 << 10
	var history History
	state := ownership.New(1)
	addMove := func(index int) {
		span := keyspace.PrefixSpan(fmt.Appendf(nil, "event/%05d/", index))
		history.Add(Move{Span: span, Peer: 2, Stamp: wire.Stamp(1 + index)})
	}
	for index := range historyLength {
		addMove(index)
	}
	history.Trim(nil, state, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range measuredCount {
		addMove(historyLength + index)
		history.Trim(nil, state, 0)
	}
	runtime.ReadMemStats(&after)
	var violation error
	if bytesPerMove := (after.TotalAlloc - before.TotalAlloc) / measuredCount; bytesPerMove > maxBytesPerMove {
		violation = fmt.Errorf("each move after %d others allocates %d bytes", historyLength, bytesPerMove)
	}
	knownbug.ExpectFailure(t, "move-history-stalls-group", "allocates", violation)
}
