//go:build !race

package faulttest

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each checkout has up to two more hot counters than it may borrow, and some have a result that no commit record keeps.
func TestCheckoutsWithManyCountersAndLargeResultsUnderRandomFaults(t *testing.T) {
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		s := startContendedSale(t, seed)
		var counterKeys []string
		for index := range drawElement(s.cluster, []int{1, 2, 3, wire.MaxLoanCount + 1}) {
			counterKeys = append(counterKeys, drawElement(s.cluster, s.seatPrefixes)+"/counter/"+strconv.Itoa(index))
		}
		largeKey := drawElement(s.cluster, s.seatPrefixes) + "/large"
		s.clients[0].execute(newPut(largeKey, strings.Repeat("x", wire.MaxKeptResultSize)))
		s.drawExtraSteps = func() (steps []wire.Operation) {
			for _, key := range counterKeys {
				steps = append(steps, newIncrement(key))
			}
			if s.random.IntN(8) == 0 {
				steps = append(steps, newGet(largeKey))
			}
			return steps
		}
		events := s.runUnderFaults()
		for total, sold := range s.soldCheckouts {
			for index, key := range listKeys(sold.transaction.Operations) {
				if value := sold.outcome.Results[index].Value; key == largeKey {
					require.Len(t, value, wire.MaxKeptResultSize, "seed %d", seed)
					events["large results"]++
				} else if slices.Contains(counterKeys, key) {
					require.Equal(t, total, parseBalance(string(value)), "seed %d: %s", seed, key)
				}
			}
		}
		return events
	})
}

// callReplicas returns the answer of one of machines.
func callReplicas[Request, Response proto.Message](
	c *cluster, machines []*machine, method rpc.Method[Request, Response], request Request,
) (response Response, err error) {
	isDone := false
	replicas := rpc.NewGroup(c.operator.calls, getNames(machines), time.Second)
	rpc.CallGroup(replicas, method, request, waitTimeout/2, func(received Response, callError error) {
		response = received
		err = callError
		isDone = true
	})
	c.waitUntil(method.Name, func() bool { return isDone })
	return response, err
}

// pinGroup returns the name of a new pin of group, as release 0.2.0 sends it.
func (c *cluster) pinGroup(group keyspace.GroupID) *pb.PinName {
	pin := &pb.PinName{Group: uint32(group), Id: c.random.Uint64() | 1}
	leader := []*machine{c.waitForLeader(group)}
	last, err := callReplicas(c, leader, api.PauseLog, &pb.PauseLogRequest{Pin: pin, TimeoutNanos: int64(api.MaxLogPause)})
	require.NoError(c.t, err)
	_, err = callReplicas(c, leader, api.MarkLog, &pb.MarkLogRequest{Pin: pin, Last: last})
	require.NoError(c.t, err)
	return pin
}

const saleBuyerCount = 32

// startTwoCounterCluster has the keys from "t" on in targetGroup.
func startTwoCounterCluster(t *testing.T, seed uint64) (*cluster, []*transactionClient) {
	c := startCluster(t, clusterOptions{seed: seed, scrubInterval: time.Hour})
	c.operator.finishChange(newSplit(newCut("t", targetGroup)))
	return c, []*transactionClient{c.newTransactionClient("")}
}

// buySeats runs saleBuyerCount loops of checkouts until s stops.
func (s *checkoutSale) buySeats() {
	var buyNext func()
	buyNext = func() {
		if !s.isStopped {
			s.submitCheckout(s.newCheckout(len(s.checkouts), true), contentionTimeout, buyNext)
		}
	}
	for range saleBuyerCount {
		buyNext()
	}
}

// startInterruptedSale returns a sale whose coordinator has paused for good, and whose leaders end no transaction.
func startInterruptedSale(t *testing.T) *checkoutSale {
	c, clients := startTwoCounterCluster(t, *firstSeed)
	s := c.openSale(clients, "a/stock", "t/total", 1<<30)
	s.seatPrefixes = []string{"a", "t"}
	s.buySeats()
	c.waitUntil("500 checkouts", func() bool { return len(s.soldCheckouts) >= 500 })
	for _, m := range c.machines {
		m.process.SetStalled("resolver", true)
	}
	clients[0].process.Pause()
	c.runFor(100 * time.Millisecond)
	s.pendingCount = 0
	return s
}

func TestBackupOfThePreviousReleaseIsRefusedAPinWithLoans(t *testing.T) {
	t.Parallel()
	s := startInterruptedSale(t)
	for _, group := range []keyspace.GroupID{sourceGroup, targetGroup} {
		pin := s.pinGroup(group)
		_, refusal := callReplicas(s.cluster, s.groups[group], api.DescribePin, pin)
		pin.MaxClusterVersion = version.MaxCluster
		description, err := callReplicas(s.cluster, s.groups[group], api.DescribePin, pin)
		require.NoError(t, err)
		require.NotEmpty(t, description.GetPendingRecords())
		require.ErrorContains(t, refusal, "use that of release "+version.Number)
	}
}

// restoreSale continues s on a new cluster with the contents of restored. With asPlaceholders, the restore has been
// abandoned before its last pass.
func (s *checkoutSale) restoreSale(restored *backup, asPlaceholders bool) {
	s.cluster, s.clients = startTwoCounterCluster(s.t, s.seed+1)
	for _, key := range slices.Sorted(maps.Keys(restored.values)) {
		s.clients[0].execute(newPut(key, restored.values[key]))
	}
	for _, page := range restored.idempotencyPages {
		request := &pb.RestoreIdempotencyRequest{}
		for record, err := range wire.DecodeRecords(page) {
			if err == nil && asPlaceholders {
				record, err = wire.NewPlaceholder(record)
			}
			require.NoError(s.t, err)
			request.Records = record.Append(request.Records)
			request.Group = uint32(sourceGroup)
			if string(record.Key) >= "t" {
				request.Group = uint32(targetGroup)
			}
		}
		_, err := callReplicas(s.cluster, s.groups[keyspace.GroupID(request.GetGroup())], api.RestoreIdempotency, request)
		require.NoError(s.t, err)
	}
}

func TestRestoredBackupWithLoansAndPendingRecordsAppliesEachCheckoutOnce(t *testing.T) {
	t.Parallel()
	s := startInterruptedSale(t)
	interrupted := s.waitForBackup(s.startBackup(nil))
	s.checkBackup(interrupted, s.acknowledgedTotal)
	require.Greater(t, parseBalance(interrupted.values[s.totalKey]), s.acknowledgedTotal, "no commit is unfinished")

	s.restoreSale(interrupted, false)
	for _, repeated := range s.checkouts {
		s.submitCheckout(repeated, contentionTimeout, func() {})
	}
	s.finish()
	require.Len(t, s.soldCheckouts, len(s.checkouts))
	require.Equal(t, []string{strconv.Itoa(len(s.checkouts))}, s.clients[0].readValues(s.totalKey))
}

func TestRepeatOnHotKeysHasAnUnknownOutcomeAfterAnAbandonedRestore(t *testing.T) {
	t.Parallel()
	s := startInterruptedSale(t)
	interrupted := s.waitForBackup(s.startBackup(nil))
	s.restoreSale(interrupted, true)
	repeats := slices.Clone(s.checkouts[:100])
	s.buySeats()
	s.runFor(100 * time.Millisecond)
	for _, repeated := range repeats {
		outcome := s.clients[0].submitUnrecorded(repeated.transaction, time.Second, func(*transactionOutcome) {})
		s.waitUntil("a repeat", func() bool { return outcome.isDone })
		require.ErrorIs(t, outcome.err, dispatch.ErrUnknownOutcome, "%q", listKeys(repeated.transaction.Operations))
		s.isStopped = true
	}
}
