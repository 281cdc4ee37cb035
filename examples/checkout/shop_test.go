package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestCheckout(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	for _, test := range []struct {
		name string
		run  func(*testing.T, *localcluster.Cluster, *shop)
	}{{"program", testProgram}, {"recovery", testRecovery}, {"unknown outcome", testUnknownOutcome}, {"sale", testSale}} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster, newShop(t, cluster, test.name+"/", 30*time.Second)) })
	}
}

func newShop(t *testing.T, cluster *localcluster.Cluster, prefix string, timeout time.Duration) *shop {
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &shop{store: store, prefix: prefix, holdDuration: time.Hour}
}

// readValues returns the values under prefix, by the rest of their keys.
func readValues(t *testing.T, s *shop, prefix string) map[string]string {
	values := map[string]string{}
	for entry, err := range s.store.ScanPrefix(t.Context(), prefix) {
		require.NoError(t, err)
		values[entry.Key[len(prefix):]] = string(entry.Value)
	}
	return values
}

func testProgram(t *testing.T, _ *localcluster.Cluster, s *shop) {
	var output strings.Builder
	require.NoError(t, runSale(s.store, &output))
	require.Equal(t, 7, strings.Count(output.String(), ": ok\n"))
	require.Contains(t, output.String(), "bob holds A2 and A3: seat A2: the seat is taken")
	require.Contains(t, output.String(), "dave buys 3: not enough tickets remain")
}

// confirmPartially leaves what confirmOrder leaves if its process crashes after the first seat.
func confirmPartially(ctx context.Context, s *shop, o order) error {
	if _, err := s.storeOrder(ctx, o, stateConfirming, client.IfAbsent()); err != nil {
		return err
	}
	o.Seats = o.Seats[:1]
	_, err := s.sellSeats(ctx, o)
	return err
}

func testRecovery(t *testing.T, _ *localcluster.Cluster, s *shop) {
	ctx := t.Context()
	require.Error(t, s.holdSeats(ctx, order{ID: "large", Seats: []string{"1", "2", "3", "4", "5"}}))
	intact := order{ID: "intact", Seats: []string{"A", "B"}}
	expired := order{ID: "expired", Seats: []string{"C", "D"}}
	rival := order{ID: "rival", Seats: []string{"D"}}
	for _, o := range []order{intact, expired} {
		require.NoError(t, s.holdSeats(ctx, o))
		require.NoError(t, confirmPartially(ctx, s, o))
	}
	_, err := s.store.Expire(ctx, s.getSeatKey("D"), time.Millisecond)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s.holdSeats(ctx, rival) == nil }, time.Minute, time.Millisecond)

	recoveredCount, err := s.recoverOrders(ctx)
	require.NoError(t, err)
	require.Equal(t, 2, recoveredCount)
	require.ErrorIs(t, s.releaseOrder(ctx, intact), errConfirmed)
	require.ErrorIs(t, s.confirmOrder(ctx, expired), errCancelled)
	require.Equal(t, map[string]string{"A": "sold:intact", "B": "sold:intact", "D": "held:rival"},
		readValues(t, s, s.getSeatKey("")))
}

func testUnknownOutcome(t *testing.T, cluster *localcluster.Cluster, s *shop) {
	require.NoError(t, s.openStock(t.Context(), 10))
	signalStorage := func(signal func(name string) error) {
		for _, process := range cluster.Processes {
			if process.Role == localcluster.RoleStorage {
				require.NoError(t, signal(process.Name))
			}
		}
	}
	signalStorage(cluster.Pause)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	purchase := admission{orderID: "order", ticketCount: 3, createdAt: time.Now()}
	err := s.buyAdmission(ctx, purchase)
	signalStorage(cluster.Resume)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)

	other := newShop(t, cluster, s.prefix, time.Minute)
	require.NoError(t, other.buyAdmission(t.Context(), purchase))
	purchase.ticketCount = 4
	require.ErrorIs(t, other.buyAdmission(t.Context(), purchase), client.ErrIdempotencyMismatch)
	err = other.buyAdmission(t.Context(), admission{orderID: "old", ticketCount: 1, createdAt: time.Now().Add(-time.Hour)})
	require.ErrorIs(t, err, client.ErrRetentionExceeded)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.Equal(t, "7", readValues(t, s, s.getStockKey())[""])
}

const (
	buyerCount = 3000
	seatCount  = 5000
	stockCount = 4000
)

// buyer is one customer of the sale, and what the shop told that customer.
type buyer struct {
	order                    order
	wasConfirmed, wasRefused bool
	admissionCount           int
}

// runBuyer competes for adjacent seats and for general admission. Some buyers crash or give up.
func runBuyer(ctx context.Context, s *shop, index int, b *buyer) error {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	b.order.ID = fmt.Sprintf("%04d", index)
	firstSeat := random.IntN(seatCount)
	for offset := range 1 + random.IntN(maxSeatsPerOrder) {
		b.order.Seats = append(b.order.Seats, fmt.Sprintf("%04d", firstSeat+offset))
	}
	err := s.holdSeats(ctx, b.order)
	switch behaviour := random.IntN(10); {
	case err != nil, behaviour == 0:
	case behaviour == 1:
		err = confirmPartially(ctx, s, b.order)
	case behaviour == 2:
		err = s.releaseOrder(ctx, b.order)
		b.wasRefused = true
	default:
		err = s.confirmOrder(ctx, b.order)
		b.wasConfirmed = err == nil
	}
	if errors.Is(err, errSeatTaken) || errors.Is(err, errCancelled) {
		b.wasRefused = true
	} else if err != nil {
		return err
	}
	ticketCount := 1 + random.IntN(3)
	err = s.buyAdmission(ctx, admission{orderID: b.order.ID, ticketCount: uint16(ticketCount), createdAt: time.Now()})
	if errors.Is(err, errSoldOut) {
		return nil
	}
	b.admissionCount = ticketCount
	return err
}

func testSale(t *testing.T, cluster *localcluster.Cluster, auditor *shop) {
	// With these durations, the leader's crash causes unknown outcomes and expired holds.
	s := newShop(t, cluster, auditor.prefix, 300*time.Millisecond)
	s.holdDuration = 2 * time.Second
	require.NoError(t, s.openStock(t.Context(), stockCount))
	status, err := clustertest.NewAdmin(t, cluster).GetStatus(t.Context())
	require.NoError(t, err)
	stopMoving := clustertest.StartMoving(t, cluster, s.getSeatKey("2000"), s.getStockKey(), s.getOrderKey("1000"),
		s.getSeatKey("1000"))

	buyers := make([]buyer, buyerCount)
	var finishedCount atomic.Int32
	group, ctx := errgroup.WithContext(t.Context())
	for index := range buyers {
		group.Go(func() error {
			time.Sleep(time.Duration(index%20) * 25 * time.Millisecond)
			err := runBuyer(ctx, s, index, &buyers[index])
			if finishedCount.Add(1) == buyerCount/4 {
				err = errors.Join(err, cluster.Kill(status.Groups[0].Leader))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, stopMoving())
	require.Positive(t, s.store.Stats().Redirects)
	recoveredCount, err := auditor.recoverOrders(t.Context())
	require.NoError(t, err)
	require.Positive(t, recoveredCount)
	auditSale(t, auditor, buyers)
}

// auditSale requires that the sold seats are exactly those of the confirmed orders, each sold once,
// that every buyer was told the truth, and that the stock is exact.
func auditSale(t *testing.T, s *shop, buyers []buyer) {
	orders := readValues(t, s, s.getOrderKey(""))
	expectedSeats := map[string]string{}
	admissionCount := 0
	for _, b := range buyers {
		var stored order
		if encoded, found := orders[b.order.ID]; found {
			require.NoError(t, json.Unmarshal([]byte(encoded), &stored))
			require.Contains(t, []orderState{stateConfirmed, stateCancelled}, stored.State)
		}
		if b.wasConfirmed || b.wasRefused {
			require.Equal(t, b.wasConfirmed, stored.State == stateConfirmed, "order %s", b.order.ID)
		}
		if stored.State == stateConfirmed {
			for _, seat := range stored.Seats {
				require.Empty(t, expectedSeats[seat], "seat %s is also sold to order %s", seat, stored.ID)
				expectedSeats[seat] = string(getSoldValue(stored))
			}
		}
		admissionCount += b.admissionCount
	}
	soldSeats := readValues(t, s, s.getSeatKey(""))
	maps.DeleteFunc(soldSeats, func(_, value string) bool { return strings.HasPrefix(value, "held:") })
	require.NotEmpty(t, soldSeats)
	require.Equal(t, expectedSeats, soldSeats)
	require.InDelta(t, stockCount-1, admissionCount, 1, "demand exceeds the stock")
	require.Equal(t, strconv.Itoa(stockCount-admissionCount), readValues(t, s, s.getStockKey())[""])
}
