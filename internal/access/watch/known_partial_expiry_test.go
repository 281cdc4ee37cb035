package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestCutHasAllOrNoneOfTheKeysWithOneExpiry(t *testing.T) {
	const presentTimeMs, expiryTimeMs = 100, 101
	m := &Mirror{config: &Config{Platform: simworld.NewWorld(1).NewProcess("gateway", transport.RoleRead)}}
	m.discardState()
	m.reader = &reader{unlocated: []*pb.FeedPiece{
		{Span: &pb.Span{End: []byte("b")}, TimeMs: expiryTimeMs},
		{Span: &pb.Span{Start: []byte("b")}, TimeMs: presentTimeMs},
	}}
	m.cuts = cutRequests{lastNumber: 1, current: &pendingCut{number: 1, goal: progress{timeMs: presentTimeMs}}}
	m.setExpiry("a", expiryTimeMs)
	m.setExpiry("b", expiryTimeMs)
	m.reportExpiries()
	var violation error
	m.Next(func(update Update, err error) {
		require.NoError(t, err)
		if update.CutNumber != 0 && len(update.Changes) == 1 {
			violation = fmt.Errorf("the cut has only the expiry of %q", update.Changes[0].Key)
		}
	})
	knownbug.ExpectFailure(t, "mirror-snapshot-has-half-a-hold", "the cut has only the expiry", violation)
}
