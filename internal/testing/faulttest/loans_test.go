//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runWideCheckouts has up to two more hot counters than a checkout may borrow, and results that no commit record keeps.
func runWideCheckouts(t *testing.T, seed uint64) (events map[string]int) {
	s := startContendedSale(t, seed)
	counterCounts := []int{1, 2, 3, wire.MaxLoanCount + 1}
	var counterKeys []string
	for index := range drawElement(s.cluster, counterCounts) {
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
	events = s.runUnderFaults()
	events["large results"] = 0
	for _, count := range counterCounts {
		events[fmt.Sprintf("sales with %d further counters", count)] = 0
	}
	events[fmt.Sprintf("sales with %d further counters", len(counterKeys))] = len(s.soldCheckouts)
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
}

func TestCheckoutsWithManyCountersAndLargeResultsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, runWideCheckouts)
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

// startSaleWithHotCounters starts checkouts on three groups that also increment each of extraCounterKeys.
func startSaleWithHotCounters(t *testing.T, seed uint64, extraCounterKeys ...string) *checkoutSale {
	c, first := startThreeGroups(t, clusterOptions{seed: seed, scrubInterval: time.Hour})
	c.operator.finishChange(newSplit(newCut("t", targetGroup)))
	s := c.openSale([]*transactionClient{first}, "t/stock", "a/total", 1<<30)
	for range 3 {
		s.clients = append(s.clients, c.newTransactionClient(""))
	}
	s.seatPrefixes = []string{"a", "t", "z"}
	s.drawExtraSteps = func() (steps []wire.Operation) {
		for _, key := range extraCounterKeys {
			steps = append(steps, newIncrement(key))
		}
		return steps
	}
	s.buySeats()
	return s
}

// measureAnchorAgreement returns how long s takes to reach minCount checkouts in 100 ms, up to maxDuration, and
// finishes s. With locks, or with coordinators that disagree on the anchor, it has about 10.
func (s *checkoutSale) measureAnchorAgreement(minCount int, maxDuration time.Duration) (duration time.Duration) {
	const period = 100 * time.Millisecond
	for count := 0; count < minCount && duration < maxDuration; duration += period {
		startCount := len(s.soldCheckouts)
		s.runFor(period)
		count = len(s.soldCheckouts) - startCount
	}
	s.finish()
	return duration
}

// The first conflicts decide much, so one seed can agree at once by chance.
func TestCheckoutsWithThreeHotCountersAgreeOnAnAnchor(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const runCount = 8
	var meanDuration time.Duration
	for index := range uint64(runCount) {
		s := startSaleWithHotCounters(t, *firstSeed+index, "z/revenue")
		meanDuration += s.measureAnchorAgreement(200, 3*time.Second) / runCount
	}
	t.Logf("mean duration: %s", meanDuration)
	require.Less(t, meanDuration, 700*time.Millisecond)
}

func TestCheckoutsWithFourHotCountersAgreeOnAnAnchorWithinASecond(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const minCount, startSeed, runCount = 50, 20, 48
	for seed := uint64(startSeed); seed < startSeed+runCount; seed++ {
		s := startSaleWithHotCounters(t, seed, "z/revenue", "a/tax")
		require.LessOrEqual(t, s.measureAnchorAgreement(minCount, 3*time.Second), time.Second, "seed %d", seed)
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

// The forced log may have the anchor's copy of the lent key, or intents of a loan, from before its lost entries.
func TestCheckoutsAfterAForcedRecoveryDuringALoanAreAllStored(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for _, group := range []keyspace.GroupID{sourceGroup, targetGroup} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			t.Parallel()
			c, clients := startTwoCounterCluster(t, *firstSeed)
			counterKeys := []string{"a/stock", "t/total"}
			for _, key := range counterKeys {
				clients[0].waitForOutcome(clients[0].startTransaction(newPut(key, "0")), wire.StatusOK)
			}
			isStopped := false
			var lastResults []wire.Result
			var incrementBoth func(*transactionOutcome)
			incrementBoth = func(previous *transactionOutcome) {
				if previous != nil && previous.err == nil {
					lastResults = append(lastResults, previous.Results...)
				}
				if !isStopped {
					operations := []wire.Operation{newIncrement(counterKeys[0]), newIncrement(counterKeys[1])}
					clients[0].submitUnrecorded(coordinator.Transaction{Operations: operations}, waitTimeout/2, incrementBoth)
				}
			}
			for range saleBuyerCount {
				incrementBoth(nil)
			}
			c.runFor(100 * time.Millisecond)
			survivors := c.stopFollowers(group)
			c.runFor(50 * time.Millisecond)
			c.forceLogs(survivors...)
			forEach(c.groups[group], (*machine).start)
			earlierResults := lastResults
			lastResults = nil
			response := c.recoverCluster()
			c.waitUntil("further transactions", func() bool { return len(lastResults) > 2000 })
			isStopped = true
			c.waitUntil("the last transaction", func() bool { return len(clients[0].pending) == 0 })
			for index, stored := range clients[0].readValues(counterKeys...) {
				var values []int64
				for position := index; position < len(lastResults); position += len(counterKeys) {
					values = append(values, parseBalance(string(lastResults[position].Value)))
				}
				slices.Sort(values)
				require.Len(t, slices.Compact(slices.Clone(values)), len(values), "%s has repeated a value", counterKeys[index])
				require.Equal(t, values[len(values)-1], parseBalance(stored), counterKeys[index])
				if findLossCause(response, counterKeys[index]) == "" {
					// A finish that was due at the loss may be missing, at most one for each buyer.
					minValue := int64(len(earlierResults)/len(counterKeys) - saleBuyerCount)
					require.Greater(t, values[0], minValue, "%s is in no lossy span", counterKeys[index])
				}
			}
			c.pollUntil(c.describeTransactionState)
		})
	}
}
