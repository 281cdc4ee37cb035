package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeBlock(stamp Stamp, events ...Event) []byte {
	block := BeginBlock(nil, stamp)
	for _, event := range events {
		block = event.Append(block, stamp)
	}
	EndBlock(block)
	return block
}

func TestEventExtensionsAreRemovedOrRefusedForVersion4(t *testing.T) {
	const blockStamp = 1000
	// The distance 64 has a varint that begins like the mark of an extension.
	for _, distance := range []Stamp{0, 1, 63, 64, 128} {
		for mask := range 16 {
			plain := Event{Record: Record{Key: []byte("k"), Value: []byte("v")}, Stamp: blockStamp - distance}
			plain.IsDelete = mask&1 != 0
			event := plain
			event.LeadMs = int64(mask & 2)
			event.IsOvertaken = mask&4 != 0
			event.IsIdempotencyRecord = mask&8 != 0

			encoded := event.Append(nil, blockStamp)
			var decoded Event
			size, err := decoded.Decode(append(encoded, 1), blockStamp)
			require.NoError(t, err)
			require.Len(t, encoded, size)
			require.Equal(t, event, decoded)

			blocks, err := RemoveEventExtensions(encodeBlock(blockStamp, event, plain))
			if event.IsOvertaken || event.IsIdempotencyRecord {
				require.ErrorIs(t, err, ErrEventNeedsExtension)
			} else {
				require.Equal(t, encodeBlock(blockStamp, plain, plain), blocks)
			}
		}
	}
}

func TestDivergedRunIsDeclinedForVersion4(t *testing.T) {
	for outcome := RunCommitted; outcome <= RunDiverged; outcome++ {
		encoded := (&RunReply{Outcome: outcome}).Append(nil)
		require.Equal(t, min(outcome, RunDeclined), RunOutcome(encoded[0]))
		var decoded RunReply
		require.NoError(t, decoded.Decode(encoded))
		require.Equal(t, outcome, decoded.Outcome)
	}
}
