package store

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestRecordsReplacePlaceholdersAcrossMovesRestartsAndOutages(t *testing.T) {
	original := newTestReplica(t, 1)
	orders := []wire.Operation{newIdempotentIncrement(1, "version 1", 0), newIdempotentIncrement(1, "version 2", 0)}
	original.commit(original.encodeVersion1(orders[0]))
	original.write(orders[1])
	original.commitMarker(1)
	original.runBackground()
	records := original.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)
	var placeholders []byte
	for record, err := range wire.DecodeRecords(records) {
		require.NoError(t, err)
		record, err = wire.NewPlaceholder(record)
		require.NoError(t, err)
		placeholders = record.Append(placeholders)
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		owner := newReplicaWithRetention(t, 1, time.Hour)
		owner.write(newPut("stock", "20"))
		orderIndex := int(seed % 2)
		group := keyspace.GroupID(1)
		// The third entry is that of a resumed run.
		for entryIndex, restored := range [][]byte{placeholders, records, placeholders} {
			checkRepeats := func() {
				if result := owner.write(orders[orderIndex]); entryIndex == 0 {
					require.Equal(t, wire.StatusUnknown, result.Status, "seed %d", seed)
				} else {
					require.Equal(t, strconv.Itoa(orderIndex+1), string(result.Value), "seed %d", seed)
				}
			}
			require.NoError(t, owner.commit(EncodeFencedIdempotency(restored, 1)).rejection)
			for range 4 {
				switch random.IntN(4) {
				case 0:
					owner.writeCheckpoint()
				case 1:
					owner.crash(0)
					owner.replayLog()
				case 2:
					if orderIndex > 0 { // No outage extends a record of version 1.
						owner.stepTime(time.Hour)
					}
				default:
					group++
					target := newReplicaWithRetention(t, group, time.Hour)
					target.now = owner.now
					target.session.StartTime = owner.now
					handoff := prepareHandoff(owner, target, keyspace.Span{}, keyspace.Generation(group))
					handoff.transferOwnership()
					owner = target
					if entryIndex > 0 { // A fetched copy of a placeholder would outlast its replacement.
						handoff.fetch(1<<20, orders[orderIndex])
						checkRepeats()
					}
					handoff.importAll(1 << 20)
				}
				checkRepeats()
			}
		}
		require.Equal(t, "20", owner.getValue("stock"), "seed %d", seed)
	}
}
