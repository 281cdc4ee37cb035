package main

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func newBackupCluster(t *testing.T, cluster *localcluster.Cluster, s *shop) *backup.Cluster {
	return &backup.Cluster{
		Data: s.store, Admin: clustertest.NewAdmin(t, cluster), Limiter: backup.NewLimiter(0),
		Progress: func(line string) { t.Log(line) },
	}
}

// A restore is to the shop what a crash of all its processes at one instant is.
func TestRestoreFromTheMiddleOfASale(t *testing.T) {
	options := localcluster.Options{Executable: clustertest.BuildExecutable(t), Groups: 2, NoAutoSplit: true}
	original := clustertest.Start(t, options)
	restored := clustertest.Start(t, options)
	seller := newShop(t, original, "sale/", time.Minute)
	auditor := newShop(t, restored, "sale/", time.Minute)
	directory := t.TempDir()
	confirmedBefore, buyers := backUpDuringSale(t, original, seller, directory)
	_, err := newBackupCluster(t, restored, auditor).Restore(t.Context(), directory, false)
	require.NoError(t, err)
	_, err = auditor.recoverOrders(t.Context())
	require.NoError(t, err)

	orders := readValues(t, auditor, auditor.getOrderKey(""))
	expectedSeats := map[string]string{}
	for _, encoded := range orders {
		var stored order
		require.NoError(t, json.Unmarshal([]byte(encoded), &stored))
		if stored.State != stateConfirmed {
			continue
		}
		delete(confirmedBefore, stored.ID)
		for _, seat := range stored.Seats {
			require.Empty(t, expectedSeats[seat], "seat %s is also sold to order %s", seat, stored.ID)
			expectedSeats[seat] = string(getSoldValue(stored))
		}
	}
	require.Empty(t, confirmedBefore, "orders that were confirmed before the backup")
	soldSeats := readValues(t, auditor, auditor.getSeatKey(""))
	maps.DeleteFunc(soldSeats, func(_, value string) bool { return strings.HasPrefix(value, "held:") })
	require.NotEmpty(t, soldSeats)
	require.Equal(t, expectedSeats, soldSeats)

	// Each buyer repeats the admission. It takes effect only if the backup does not hold it.
	var repeats errgroup.Group
	repeats.SetLimit(saleWorkerCount)
	admissionCount := 0
	for _, b := range buyers {
		admissionCount += b.admissionCount
		repeated := admission{orderID: b.order.ID, ticketCount: uint16(b.admissionCount), createdAt: time.Now()}
		repeats.Go(func() error { return auditor.buyAdmission(t.Context(), repeated) })
	}
	require.NoError(t, repeats.Wait())
	require.Equal(t, strconv.Itoa(largeStockCount-admissionCount), readValues(t, auditor, auditor.getStockKey())[""])
}

const saleWorkerCount, largeStockCount = 64, 1 << 30

// backUpDuringSale sells until the backup has ended, while the seats, the orders and the stock move. It
// returns the IDs of the orders that were confirmed before the backup began, and all buyers.
func backUpDuringSale(
	t *testing.T, cluster *localcluster.Cluster, s *shop, directory string,
) (map[string]bool, []buyer) {
	require.NoError(t, s.openStock(t.Context(), largeStockCount))
	stopMoving := clustertest.StartMoving(t, cluster, s.getSeatKey(""), s.getStockKey(), s.getSeatKey("2500"))
	var nextIndex atomic.Int64
	var hasStarted, hasEnded atomic.Bool
	var workers errgroup.Group
	finished := make([][]buyer, saleWorkerCount)
	confirmedBefore := make([][]string, saleWorkerCount)
	for worker := range saleWorkerCount {
		workers.Go(func() error {
			for !hasEnded.Load() {
				var b buyer
				if err := runBuyer(t.Context(), s, int(nextIndex.Add(1)), &b); err != nil {
					return err
				}
				finished[worker] = append(finished[worker], b)
				if b.wasConfirmed && !hasStarted.Load() {
					confirmedBefore[worker] = append(confirmedBefore[worker], b.order.ID)
				}
			}
			return nil
		})
	}
	require.Eventually(t, func() bool { return nextIndex.Load() > seatCount/10 }, time.Minute, time.Millisecond)
	hasStarted.Store(true)
	_, err := newBackupCluster(t, cluster, s).CreateBackup(t.Context(), directory)
	hasEnded.Store(true)
	require.NoError(t, workers.Wait())
	require.NoError(t, err)
	require.Positive(t, stopMoving())
	confirmedIDs := map[string]bool{}
	for _, id := range slices.Concat(confirmedBefore...) {
		confirmedIDs[id] = true
	}
	return confirmedIDs, slices.Concat(finished...)
}
