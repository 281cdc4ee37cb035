package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const presentTimeMs, expiryTimeMs = 100, 110

// startCutOfTwoGroups returns a mirror in step 2 of a cut, in which "a" and "b" expire at expiryTimeMs. Only the piece
// of "a" has reached that time.
func startCutOfTwoGroups() *Mirror {
	process := simworld.NewWorld(1).NewProcess("gateway", transport.RoleRead)
	m := &Mirror{config: &Config{Platform: process, Executor: process.NewExecutor("watch")}}
	m.discardState()
	watermark := uint64(wire.GetTimeStamp(2 * expiryTimeMs))
	m.reader = &reader{unlocated: []*pb.FeedPiece{
		{Span: &pb.Span{End: []byte("b")}, TimeMs: expiryTimeMs, Watermark: watermark},
		{Span: &pb.Span{Start: []byte("b")}, TimeMs: presentTimeMs, Watermark: watermark},
	}}
	m.cuts = cutRequests{lastNumber: 1, current: &pendingCut{number: 1, goal: progress{timeMs: presentTimeMs}}}
	m.cuts.current.deferralTime = initialDeferralTime
	m.cuts.current.revisions = map[string]uint64{}
	m.setExpiry("a", expiryTimeMs)
	m.setExpiry("b", expiryTimeMs)
	return m
}

// finishCutOfTwoGroups lets the piece of "b" deliver events and reach expiryTimeMs. It returns whether each changed key
// of the cut exists.
func finishCutOfTwoGroups(t *testing.T, m *Mirror, events ...wire.Event) (exists map[string]bool) {
	m.Next(func(update Update, err error) {
		require.NoError(t, err)
		require.Equal(t, 1, update.CutNumber)
		exists = map[string]bool{}
		for _, change := range update.Changes {
			exists[string(change.Key)] = !change.IsDelete
		}
	})
	require.Nil(t, exists, "the cut must wait for the second group")
	for index := range events {
		m.takeEvent(&events[index])
	}
	m.reader.unlocated[1].TimeMs = expiryTimeMs
	m.deliverUpdate()
	return exists
}

// newEventAt returns a put at timeMs whose stamp is ahead of that, as after a request from a group with a faster clock.
func newEventAt(key string, timeMs int64) wire.Event {
	const leadMs = 20
	record := wire.Record{Key: []byte(key), Revision: 2}
	return wire.Event{Record: record, Stamp: wire.GetTimeStamp(timeMs + leadMs), LeadMs: leadMs}
}

func TestCutHasAllOrNoneOfTheKeysWithOneExpiry(t *testing.T) {
	m := startCutOfTwoGroups()
	m.reportExpiries()
	require.Equal(t, map[string]bool{"a": false, "b": false}, finishCutOfTwoGroups(t, m))
}

func TestCutHasNoRecordThatExpiredBeforeOneOfItsWrites(t *testing.T) {
	m := startCutOfTwoGroups()
	m.takeEvent(new(newEventAt("a", expiryTimeMs)))
	require.Equal(t, map[string]bool{"a": true, "b": false}, finishCutOfTwoGroups(t, m, newEventAt("b", expiryTimeMs+1)))
}

func TestCutHasTheRenewalOfARecordThatWouldExpireInIt(t *testing.T) {
	m := startCutOfTwoGroups()
	m.reportExpiries()
	exists := finishCutOfTwoGroups(t, m, newEventAt("b", expiryTimeMs-1), newEventAt("c", expiryTimeMs))
	require.Equal(t, map[string]bool{"a": false, "b": true}, exists)
}
