package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// startCheckout returns the commit of a new transaction with the anchor s1.
func (s *script) startCheckout() *request {
	s.callbackCount = 0
	s.start(newPuts("s1 s2 order"))
	s.accept("prepare order: order")
	return s.expect("commit s1: s1 s2")[0]
}

// succeedOnHotAnchor answers commit with the invitation to defer its forget, and accepts its finish.
func (s *script) succeedOnHotAnchor(commit *request) {
	callback := commit.callback
	commit.callback = func(token uint64, result *wire.Result, err error) {
		result.Found = true
		callback(token, result, err)
	}
	commit.succeed()
	s.accept("finish order")
}

func TestForgetWaitsForTheNextCommitOfItsAnchorButOnlyAfterItsFinishes(t *testing.T) {
	s := newScript(t)
	first := s.startCheckout()
	second := s.startCheckout()
	require.Empty(t, second.body.ForgottenIDs)
	s.succeedOnHotAnchor(first)
	third := s.startCheckout()
	require.Equal(t, []wire.TransactionID{first.body.ID}, slices.Collect(wire.DecodeIDs(third.body.ForgottenIDs)))
	s.succeedOnHotAnchor(second)
	s.callbackCount = 0
	s.succeedOnHotAnchor(third)
	s.expect()
	s.world.RunFor(2 * maxForgetDelay)
	forgets := s.accept("forget s1", "forget s1")
	require.Equal(t, second.body.ID, forgets[0].body.ID)
	require.Equal(t, third.body.ID, forgets[1].body.ID)
	require.Empty(t, s.coordinator.forgetQueues)
}

func TestForgetsAreSentAloneOnceAGatewayHasRefusedThem(t *testing.T) {
	s := newScript(t)
	first := s.startCheckout()
	s.succeedOnHotAnchor(first)
	s.startCheckout().fail(dispatch.ErrOutdatedGateway, false)
	require.Equal(t, first.body.ID, s.accept("forget s1", "discard order")[0].body.ID)
	s.world.RunFor(2 * minBackoff)
	s.accept("prepare order: order")
	commit := s.expect("commit s1: s1 s2")[0]
	require.Empty(t, commit.body.ForgottenIDs)
	s.succeedOnHotAnchor(commit)
	s.accept("forget s1")
	s.requireValues("s1 s2 order")
}
