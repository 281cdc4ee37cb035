package main

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func openStore(t *testing.T, directory string) objectstore.Store {
	store, err := objectstore.Open(directory, objectstore.S3Config{})
	require.NoError(t, err)
	return store
}

func newBackupCluster(t *testing.T, cluster *localcluster.Cluster, s *shop) *backup.Cluster {
	return &backup.Cluster{
		Data: s.store, Admin: clustertest.NewAdmin(t, cluster), Limiter: backup.NewLimiter(0),
		Progress: func(line string) { t.Log(line) },
	}
}

// A restore is to the shop what a crash of all its processes at one instant is.
func TestRestoreFromTheMiddleOfASale(t *testing.T) {
	suite.RequireFull(t)
	options := localcluster.Options{Executable: clustertest.BuildExecutable(t), Groups: 2, NoAutoSplit: true}
	original := clustertest.Start(t, options)
	restored := clustertest.Start(t, options)
	seller := connectShop(t, original, "sale/")
	auditor := connectShop(t, restored, "sale/")
	directory := t.TempDir()
	placedBefore, lastIndex := backUpDuringSale(t, original, seller, directory)
	_, err := newBackupCluster(t, restored, auditor).Restore(t.Context(), openStore(t, directory), false)
	require.NoError(t, err)
	orders := auditSale(t, auditor, stockCount)
	for _, index := range placedBefore {
		require.Contains(t, orders, strconv.Itoa(index), "an order that was placed before the backup")
	}

	// A repetition gets the first result from the restored idempotency records and orders, and changes nothing.
	var repeats errgroup.Group
	repeats.SetLimit(workerCount)
	for _, index := range placedBefore {
		repeats.Go(func() error {
			isPlaced, err := runOrder(t.Context(), auditor, index)
			if err == nil && !isPlaced {
				return fmt.Errorf("the repetition of order %d was refused", index)
			}
			return err
		})
	}
	require.NoError(t, repeats.Wait())
	require.Equal(t, orders, auditSale(t, auditor, stockCount))

	// The other orders were at any step at the backup's instant. Each has its idempotency record if it has its effect.
	isPlaced := make([]bool, lastIndex+1)
	for index := 1; index <= lastIndex; index++ {
		repeats.Go(func() (err error) {
			isPlaced[index], err = runOrder(t.Context(), auditor, index)
			return err
		})
	}
	require.NoError(t, repeats.Wait())
	orders = auditSale(t, auditor, stockCount)
	for index, expected := range isPlaced {
		_, isStored := orders[strconv.Itoa(index)]
		require.Equal(t, expected, isStored, "order %d", index)
	}
}

// backUpDuringSale sells until the backup has ended, while the seats, the orders and the stock move. It
// returns the indexes of the orders that were placed before the backup began, and the highest index of any order.
func backUpDuringSale(
	t *testing.T, cluster *localcluster.Cluster, s *shop, directory string,
) (placedBefore []int, lastIndex int) {
	require.NoError(t, s.openStock(t.Context(), stockCount))
	stopMoving := clustertest.StartMoving(t, cluster, s.getSeatKey(""), s.getStockKey(), s.getSeatKey("25000"))
	const placedCount = 500
	var mutex sync.Mutex
	var hasEnded atomic.Bool
	canStart := make(chan struct{})
	saleError := make(chan error, 1)
	go func() {
		saleError <- sell(t.Context(), s, 0, hasEnded.Load, func(index int, isPlaced bool) {
			mutex.Lock()
			defer mutex.Unlock()
			lastIndex = max(lastIndex, index)
			if isPlaced && len(placedBefore) < placedCount {
				placedBefore = append(placedBefore, index)
				if len(placedBefore) == placedCount {
					close(canStart)
				}
			}
		})
	}()
	select {
	case <-canStart:
	case err := <-saleError:
		require.FailNow(t, "the sale has ended", "%v", err)
	}
	_, err := newBackupCluster(t, cluster, s).CreateBackup(t.Context(), openStore(t, directory))
	hasEnded.Store(true)
	require.NoError(t, <-saleError)
	require.NoError(t, err)
	require.Positive(t, stopMoving())
	return placedBefore, lastIndex
}
