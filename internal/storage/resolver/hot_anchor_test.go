package resolver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

func TestLateRecordsOfAHotAnchorAreLeftToTheirCoordinatorsWhileCommitsArrive(t *testing.T) {
	for _, keepsCommitting := range []bool{false, true} {
		h := newHarness(t)
		commitFor := func(duration time.Duration) {
			for range duration / time.Millisecond {
				serial := h.table.LastSerial()
				h.table.AddCommit(transactions.CommitRecord{
					ID: wire.TransactionID{StartTime: 1, Random: uint64(serial)}, Anchor: []byte("stock"), Time: 7,
					Participants: wire.AppendBytes(nil, fmt.Append(nil, "buyer", serial)),
				})
				h.world.RunFor(time.Millisecond)
			}
		}
		commitFor(3 * timing.ResolveDelay)
		require.Empty(t, h.pending)
		if keepsCommitting {
			commitFor(timing.ResolveDelay + 2*pollInterval)
			require.Contains(t, h.pending, "finish buyer0 7")
		} else {
			h.world.RunFor(timing.ResolveDelay + pollInterval)
			require.Len(t, h.pending, int(h.table.LastSerial()))
		}
	}
}
