package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// resaleSource is one group on which a hold expires in each millisecond, and a write then sets "sale" with that time as
// its revision. A scan and a search for the present take leaderDelay, and a poll for events takes pollDelay.
type resaleSource struct {
	heldSource
	world *simworld.World
	// renewalTimes has, by their keys, the times of the writes that have renewed a hold. It is nil if none does.
	renewalTimes map[string]int64
}

// resaleScanner answers a scan with the holds of source.
type resaleScanner struct {
	dispatch.Submitter
	source resaleSource
}

const (
	leaderDelay     = time.Millisecond
	pollDelay       = 5 * time.Millisecond
	resaleHoldCount = 1000
	// A renewal precedes its hold's expiry by a millisecond, but its stamp follows the next requests.
	renewalLeadMs = 30
	renewalEndMs  = 200
)

func (s resaleSource) ReadChanges(request *pb.ReadChangesRequest, done func(*pb.ReadChangesResponse, error)) {
	asked := request.Pieces[0]
	delay := pollDelay
	if asked.Position == 0 {
		delay = leaderDelay
	}
	s.executor.After(delay, func() {
		nowMs := s.world.Now().Milliseconds()
		stamp := uint64(wire.GetTimeStamp(nowMs))
		piece := &pb.FeedPiece{Span: asked.Span, Position: stamp, Watermark: stamp, TimeMs: nowMs, Group: 1}
		if s.renewalTimes != nil {
			piece.TimeMs -= renewalLeadMs // An intent holds it back.
		}
		response := &pb.ReadChangesResponse{Pieces: []*pb.FeedPiece{piece}, NowMs: nowMs}
		if asked.Position != 0 && asked.Position < stamp {
			sale := wire.Event{Record: wire.Record{Key: []byte("sale"), Revision: uint64(nowMs)}, Stamp: wire.Stamp(stamp)}
			response.Blocks = sale.Append(wire.BeginBlock(nil, sale.Stamp), sale.Stamp)
			if s.renewalTimes != nil && nowMs < renewalEndMs {
				renewal := wire.Event{Stamp: sale.Stamp, LeadMs: renewalLeadMs}
				renewal.Key = fmt.Appendf(nil, "hold/%04d", nowMs-renewalLeadMs+1)
				renewal.Revision = 2
				s.renewalTimes[string(renewal.Key)] = nowMs - renewalLeadMs
				response.Blocks = renewal.Append(response.Blocks, sale.Stamp)
			}
			wire.EndBlock(response.Blocks)
		}
		done(response, nil)
	})
}

func (s resaleScanner) Submit(_ *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64) error {
	s.source.executor.After(leaderDelay, func() {
		page := wire.AppendBytes(nil, nil) // The scan has no resume key.
		for expiryMs := s.source.world.Now().Milliseconds() + 1; expiryMs <= resaleHoldCount; expiryMs++ {
			hold := wire.Record{Key: fmt.Appendf(nil, "hold/%04d", expiryMs), Revision: 1, ExpiresAt: expiryMs}
			page = hold.Append(page)
		}
		callback(token, &wire.Result{Status: wire.StatusOK, Value: page}, nil)
	})
	return nil
}

func takeResaleSnapshot(t *testing.T, renewalTimes map[string]int64) (taken Snapshot) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("client", transport.RoleRead)
	source := resaleSource{heldSource: heldSource{executor: process.NewExecutor("watch")}, world: world}
	source.renewalTimes = renewalTimes
	config := &Config{
		Platform: process, Executor: source.executor, Source: source, Submitter: resaleScanner{source: source},
		Stamps: &wire.StampTracker{}, Timeout: time.Second,
	}
	NewSnapshotCall(config, keyspace.Span{}).Next(func(snapshot Snapshot, err error) {
		require.NoError(t, err)
		taken = snapshot
	})
	require.True(t, world.RunUntil(func() bool { return len(taken.Records) > 0 }, time.Second))
	return taken
}

func TestSnapshotHasNoRecordThatExpiredBeforeOneOfItsWrites(t *testing.T) {
	records := takeResaleSnapshot(t, nil).Records
	firstHold := records[0]
	sale := records[len(records)-1]
	require.Equal(t, "sale", string(sale.Key))
	require.EqualValues(t, sale.Revision+1, firstHold.ExpiresAt)
}

func TestSnapshotOmitsNoRecordThatALaterStampRenews(t *testing.T) {
	renewalTimes := map[string]int64{}
	snapshot := takeResaleSnapshot(t, renewalTimes)
	require.NotEmpty(t, renewalTimes)
	for key, timeMs := range renewalTimes {
		if timeMs >= snapshot.TimeMs {
			continue
		}
		hasKey := func(record wire.Record) bool { return string(record.Key) == key }
		require.True(t, slices.ContainsFunc(snapshot.Records, hasKey), "%s was renewed at %d ms", key, timeMs)
	}
}
