package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// sellerVariable makes the test binary a shop's process. Its value is the first order's index and the endpoints.
const sellerVariable = "CHECKOUT_TEST_SELLER"

func TestMain(m *testing.M) {
	if firstIndex, endpoints, isSeller := strings.Cut(os.Getenv(sellerVariable), " "); isSeller {
		log.Fatal(runSeller(firstIndex, endpoints))
	}
	m.Run()
}

func TestCheckout(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	for _, test := range []struct {
		name string
		run  func(*testing.T, *localcluster.Cluster, *shop)
	}{
		{"program", testProgram}, {"steps", testSteps}, {"unknown outcome", testUnknownOutcome},
		{"sell-out", testSellOut}, {"sale", testSale}, {"empty order", testEmptyOrder},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster, connectShop(t, cluster, test.name+"/")) })
	}
}

func newShop(endpoints []string, prefix string, timeout time.Duration) (*shop, error) {
	store, err := client.New(client.Config{Endpoints: endpoints, Timeout: timeout})
	return &shop{store: store, prefix: prefix, holdDuration: time.Hour, purchaseLimit: 12}, err
}

func connectShop(t *testing.T, cluster *localcluster.Cluster, prefix string) *shop {
	s, err := newShop(cluster.Endpoints, prefix, time.Minute)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.store.Close()) })
	return s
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

func testEmptyOrder(t *testing.T, _ *localcluster.Cluster, s *shop) {
	require.ErrorContains(t, s.buyAdmission(t.Context(), order{ID: "1", Buyer: "alice"}), "0 tickets")
	require.ErrorContains(t, s.buySeats(t.Context(), order{ID: "2", Buyer: "alice"}), "0 tickets")
	require.NoError(t, s.openStock(t.Context(), 5))
	require.NoError(t, s.buyAdmission(t.Context(), order{ID: "3", Buyer: "bob", AdmissionCount: 1}))
}

func testProgram(t *testing.T, _ *localcluster.Cluster, s *shop) {
	var output strings.Builder
	require.NoError(t, runSale(s.store, &output))
	require.Equal(t, 7, strings.Count(output.String(), ": ok\n"))
	require.Contains(t, output.String(), "bob holds A2 and A3: seat A2: the seat is taken")
	require.Contains(t, output.String(), "bob buys 3: the buyer's purchase limit is reached")
	require.Contains(t, output.String(), "dave buys 3: not enough tickets remain")
}

// moveSeats puts the seats from seat on, and the stock, on another group than the buyers and the orders.
func moveSeats(t *testing.T, cluster *localcluster.Cluster, s *shop, seat string) {
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), []admin.Cut{
		{Key: []byte(s.prefix), Group: 1}, {Key: []byte(s.getSeatKey(seat)), Group: 2},
	})
	require.NoError(t, err)
}

func newSeatOrder(id, seats string) order {
	return order{ID: id, Buyer: "alice", Seats: strings.Split(seats, ""), CreatedAt: time.Now()}
}

func testSteps(t *testing.T, cluster *localcluster.Cluster, s *shop) {
	ctx := t.Context()
	moveSeats(t, cluster, s, "B")
	s.purchaseLimit = 3
	require.ErrorContains(t, s.holdSeats(ctx, newSeatOrder("small", "1")), "expected 2 to 8")
	require.ErrorContains(t, s.holdSeats(ctx, newSeatOrder("large", "123456789")), "expected 2 to 8")

	bought := newSeatOrder("bought", "AB")
	excess := newSeatOrder("excess", "CD")
	for range 2 {
		require.NoError(t, s.holdSeats(ctx, bought))
		require.NoError(t, s.buySeats(ctx, bought))
		require.NoError(t, s.releaseSeats(ctx, bought))
		require.ErrorIs(t, s.holdSeats(ctx, newSeatOrder("rival", "ZA")), errSeatTaken)
		require.NoError(t, s.holdSeats(ctx, excess))
		require.ErrorIs(t, s.buySeats(ctx, excess), errLimitReached)
	}

	s.purchaseLimit = 8
	s.holdDuration = time.Millisecond
	expired := newSeatOrder("expired", "0E")
	require.NoError(t, s.holdSeats(ctx, expired))
	hasExpired := func() bool { return len(readValues(t, s, s.getSeatKey(""))) == 4 }
	require.Eventually(t, hasExpired, time.Minute, time.Millisecond)
	require.ErrorIs(t, s.buySeats(ctx, expired), errNotHeld)
	require.Equal(t, map[string]string{"A": "sold:bought", "B": "sold:bought", "C": "held:excess", "D": "held:excess"},
		readValues(t, s, s.getSeatKey("")))
	require.Equal(t, map[string]string{"alice": "2"}, readValues(t, s, s.getBuyerKey("")))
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
	purchase := order{ID: "order", Buyer: "alice", AdmissionCount: 3}
	// On a slow machine, the deadline may pass before the transaction is sent.
	err := client.ErrNotApplied
	for timeout := 200 * time.Millisecond; errors.Is(err, client.ErrNotApplied) && timeout < time.Minute; timeout *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err = s.buyAdmission(ctx, purchase)
		cancel()
	}
	signalStorage(cluster.Resume)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)

	other := connectShop(t, cluster, s.prefix)
	require.NoError(t, other.buyAdmission(t.Context(), purchase))
	_, err = other.store.Increment(t.Context(), s.getStockKey(), 1, client.WithIdempotencyKey("refund"))
	require.NoError(t, err)
	_, err = other.store.Increment(t.Context(), s.getStockKey(), 2, client.WithIdempotencyKey("refund"))
	require.ErrorIs(t, err, client.ErrIdempotencyMismatch)
	require.Equal(t, "8", readValues(t, s, s.getStockKey())[""], "one purchase of 3 and one refund of 1")
	old := newSeatOrder("old", "AB")
	old.CreatedAt = time.Now().Add(-time.Hour)
	err = other.holdSeats(t.Context(), old)
	require.ErrorIs(t, err, client.ErrRetentionExceeded)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
}

// An order takes the last ticket of the stock and of its buyer. Its repeat is refused, while the order's group does
// not answer. The other two keys are on separate groups, so one of them refuses a prepare, whichever is the anchor.
func TestFailedLookupOfAnOrderHasAnUnknownOutcome(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 3, NoAutoSplit: true})
	s := connectShop(t, cluster, "event/")
	s.purchaseLimit = 1
	cuts := []admin.Cut{
		{Key: []byte(s.prefix), Group: 3}, {Key: []byte(s.getOrderKey("")), Group: 1},
		{Key: []byte(s.getStockKey()), Group: 2},
	}
	_, err := clustertest.NewAdmin(t, cluster).Split(t.Context(), cuts)
	require.NoError(t, err)
	require.NoError(t, s.openStock(t.Context(), 1))
	purchase := order{ID: "order", Buyer: "alice", AdmissionCount: 1}
	require.NoError(t, s.buyAdmission(t.Context(), purchase))
	require.Equal(t, "0", readValues(t, s, s.getStockKey())[""], "the lock of the stock has ended")
	require.Equal(t, "1", readValues(t, s, s.getBuyerKey(""))["alice"], "the lock of the buyer has ended")
	for _, process := range cluster.Processes {
		if process.Role == localcluster.RoleStorage && process.Group == 1 {
			require.NoError(t, cluster.Pause(process.Name))
			t.Cleanup(func() { require.NoError(t, cluster.Resume(process.Name)) })
		}
	}
	requireFailedLookup(t, func(ctx context.Context) error { return s.buyAdmission(ctx, purchase) })

	// Only a sale is refused. The two are on separate groups too.
	sales := []client.Operation{
		client.Put(s.getStockKey(), nil, client.IfAbsent()), client.Put(s.getBuyerKey("alice"), nil, client.IfAbsent()),
	}
	requireFailedLookup(t, func(ctx context.Context) error {
		return s.placeOrder(ctx, order{ID: purchase.ID, Buyer: "bob"}, 1, sales, errSoldOut)
	})
}

func requireFailedLookup(t *testing.T, repeatOrder func(context.Context) error) {
	t.Helper()
	// On a slow machine, the deadline may pass before the refusal.
	err := client.ErrNotApplied
	for timeout := time.Second; errors.Is(err, client.ErrNotApplied) && timeout < 20*time.Second; timeout *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err = repeatOrder(ctx)
		cancel()
	}
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.ErrorContains(t, err, "look up order")
}

const (
	seatCount  = 50_000
	buyerCount = 500
	stockCount = 1_000_000
	// workerCount is the number of orders that one process has in progress.
	workerCount = 64
)

// generateOrder returns the order with index. Orders compete for adjacent seats, the stock and their buyers' limits.
func generateOrder(index int) order {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	o := order{ID: strconv.Itoa(index), Buyer: strconv.Itoa(index/buyerCount/4*buyerCount + random.IntN(buyerCount))}
	if random.IntN(3) == 0 {
		o.AdmissionCount = uint16(1 + random.IntN(4))
		return o
	}
	firstSeat := random.IntN(seatCount)
	for offset := range minSeatsPerOrder + random.IntN(maxSeatsPerOrder-minSeatsPerOrder+1) {
		o.Seats = append(o.Seats, fmt.Sprintf("%05d", firstSeat+offset))
	}
	if random.IntN(2) == 0 { // A second block is often on another group.
		o.Seats[0] = fmt.Sprintf("%05d", (firstSeat+seatCount/2)%seatCount)
	}
	return o
}

// runOrder plays the order with index, and reports whether it was placed. One in ten holds is released.
func runOrder(ctx context.Context, s *shop, index int) (isPlaced bool, err error) {
	o := generateOrder(index)
	o.CreatedAt = time.Now()
	if o.AdmissionCount > 0 {
		err = s.buyAdmission(ctx, o)
	} else {
		err = s.holdSeats(ctx, o)
		if err == nil && index%10 == 0 {
			return false, s.releaseSeats(ctx, o)
		}
		if err == nil {
			err = s.buySeats(ctx, o)
		}
	}
	if isRefusal(err) {
		return false, nil
	}
	return err == nil, err
}

// sell plays the orders from firstIndex on until isDone returns true, and calls report after each.
func sell(
	ctx context.Context, s *shop, firstIndex int, isDone func() bool, report func(index int, isPlaced bool),
) error {
	var startedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		workers.Go(func() error {
			for !isDone() {
				index := firstIndex + int(startedCount.Add(1))
				isPlaced, err := runOrder(ctx, s, index)
				if err != nil {
					return fmt.Errorf("order %d: %w", index, err)
				}
				report(index, isPlaced)
			}
			return nil
		})
	}
	return workers.Wait()
}

// runSeller sells until it is killed, and prints what it tells each buyer.
func runSeller(firstIndexText, endpoints string) error {
	firstIndex, indexError := strconv.Atoi(firstIndexText)
	// A failover can outlast this timeout, so the shop must repeat transactions whose outcome is unknown.
	s, err := newShop(strings.Split(endpoints, ","), "sale/", 300*time.Millisecond)
	if err := errors.Join(indexError, err); err != nil {
		return err
	}
	return sell(context.Background(), s, firstIndex, func() bool { return false },
		func(index int, isPlaced bool) { fmt.Println(index, isPlaced) })
}

// crashSeller starts a shop's process and kills it after 500 answers, which it adds to isPlaced. After half
// of them it kills the named node, unless that is empty.
func crashSeller(t *testing.T, cluster *localcluster.Cluster, firstIndex int, node string, isPlaced map[string]bool) {
	const answerCount = 500
	seller := exec.CommandContext(t.Context(), os.Args[0])
	seller.Env = append(os.Environ(),
		fmt.Sprintf("%s=%d %s", sellerVariable, firstIndex, strings.Join(cluster.Endpoints, ",")))
	seller.Stderr = t.Output()
	output, err := seller.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, seller.Start())
	lines := bufio.NewScanner(output)
	for index := 0; lines.Scan(); index++ {
		id, answer, _ := strings.Cut(lines.Text(), " ")
		isPlaced[id] = answer == "true"
		if index == answerCount/2 && node != "" {
			require.NoError(t, cluster.Kill(node))
		}
		if index == answerCount {
			require.NoError(t, seller.Process.Kill())
		}
	}
	require.ErrorContains(t, seller.Wait(), "killed")
}

// testSellOut sells until no ticket remains, with holds so short that they race their own expiry.
func testSellOut(t *testing.T, cluster *localcluster.Cluster, s *shop) {
	const initialStock = 500
	s.holdDuration = 10 * time.Millisecond
	moveSeats(t, cluster, s, "25000")
	require.NoError(t, s.openStock(t.Context(), initialStock))
	stopMoving := clustertest.StartMoving(t, cluster, s.getStockKey(), s.getSeatKey("10000"))
	var isSoldOut atomic.Bool
	var isPlaced sync.Map
	require.NoError(t, sell(t.Context(), s, 0, isSoldOut.Load, func(index int, wasPlaced bool) {
		isPlaced.Store(strconv.Itoa(index), wasPlaced)
		stock, err := s.store.Get(t.Context(), s.getStockKey())
		if err == nil && string(stock.Value) == "0" {
			isSoldOut.Store(true)
		}
	}))
	require.Positive(t, stopMoving())
	haveHoldsExpired := func() bool {
		values := slices.Collect(maps.Values(readValues(t, s, s.getSeatKey(""))))
		return !slices.ContainsFunc(values, func(value string) bool { return strings.HasPrefix(value, "held:") })
	}
	require.Eventually(t, haveHoldsExpired, time.Minute, time.Millisecond)
	orders := auditSale(t, s, initialStock)
	require.Equal(t, "0", readValues(t, s, s.getStockKey())[""])
	for id, expected := range isPlaced.Range {
		_, isStored := orders[id.(string)]
		require.Equal(t, expected, isStored, "order %s", id)
	}
}

// testSale kills the shop again and again with orders in progress, while ranges move and a leader crashes.
func testSale(t *testing.T, cluster *localcluster.Cluster, s *shop) {
	const crashCount = 6
	moveSeats(t, cluster, s, "25000")
	require.NoError(t, s.openStock(t.Context(), stockCount))
	status, err := clustertest.NewAdmin(t, cluster).GetStatus(t.Context())
	require.NoError(t, err)
	stopMoving := clustertest.StartMoving(t, cluster, s.getSeatKey("10000"), s.getStockKey(), s.getOrderKey("3"),
		s.getSeatKey("40000"), s.getBuyerKey(""))
	isPlaced := map[string]bool{}
	for index := range crashCount {
		killedNode := ""
		if index == crashCount/2 {
			killedNode = status.Groups[0].Leader
		}
		crashSeller(t, cluster, (1+index)*1_000_000, killedNode, isPlaced)
	}
	require.Positive(t, stopMoving())
	orders := auditSale(t, s, stockCount)
	for id, expected := range isPlaced {
		_, isStored := orders[id]
		require.Equal(t, expected, isStored, "order %s", id)
	}
}

// auditSale requires that the sold seats, the buyers' counts and the stock are exactly what the stored orders
// make them, and that every hold is whole. It returns the orders by ID.
func auditSale(t *testing.T, s *shop, initialStock int) (orders map[string]string) {
	// A scan is no snapshot, and the last writes of a killed process may still be in flight.
	var previous map[string]string
	values := readValues(t, s, s.prefix)
	for !maps.Equal(previous, values) {
		previous = values
		values = readValues(t, s, s.prefix)
	}
	orders = map[string]string{}
	expected := map[string]string{}
	ticketCounts := map[string]int{}
	remainingCount := initialStock
	addSeats := func(o order, value []byte) {
		for _, seat := range o.Seats {
			require.Contains(t, []string{"", string(value)}, expected["seat/"+seat], "seat %s of order %s", seat, o.ID)
			expected["seat/"+seat] = string(value)
		}
	}
	for key, value := range values {
		if id, isHeld := strings.CutPrefix(value, "held:"); isHeld {
			index, err := strconv.Atoi(id)
			require.NoError(t, err)
			addSeats(generateOrder(index), []byte(value))
		}
		if strings.HasPrefix(key, "order/") {
			var o order
			require.NoError(t, json.Unmarshal([]byte(value), &o))
			orders[o.ID] = value
			expected[key] = value
			addSeats(o, getSoldValue(o))
			ticketCounts[o.Buyer] += len(o.Seats) + int(o.AdmissionCount)
			remainingCount -= int(o.AdmissionCount)
		}
	}
	for buyer, ticketCount := range ticketCounts {
		require.LessOrEqual(t, int64(ticketCount), s.purchaseLimit)
		expected["buyer/"+buyer] = strconv.Itoa(ticketCount)
	}
	expected["stock"] = strconv.Itoa(remainingCount)
	require.Equal(t, expected, values)
	require.Less(t, remainingCount, initialStock)
	return orders
}
