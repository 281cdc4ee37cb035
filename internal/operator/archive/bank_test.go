package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	accountCount, writerCount = 20, 4
	// A transfer deletes the receipt that precedes its own by keptReceiptCount.
	keptReceiptCount = 3
	// clockTolerance covers the difference between the cluster time and the test's.
	clockTolerance = 100 * time.Millisecond
)

var receiptExpiry = time.Now().Add(24 * time.Hour).Truncate(time.Millisecond)

// bank runs transfers. Each also counts itself for its writer, so the counts of a state determine all its other keys.
type bank struct {
	mutex     sync.Mutex
	transfers [writerCount][]*transfer
	// stop ends the writers, and waits for them.
	stop func()
}

type transfer struct {
	writer, number, source, target int
	amount                         int64
	// endTime is zero until the acknowledgement.
	startTime, endTime time.Time
}

func formatAccount(account int) string { return fmt.Sprintf("account/%02d", account) }

func formatCount(writer int) string { return fmt.Sprint("count/", writer) }

func formatReceipt(writer, number int) string { return fmt.Sprintf("receipt/%d/%d", writer, number) }

func (x *transfer) submit(ctx context.Context, store *client.Client) error {
	_, err := store.Transact(ctx, []client.Operation{
		client.Increment(formatAccount(x.source), -x.amount),
		client.Increment(formatAccount(x.target), x.amount),
		client.Increment(formatCount(x.writer), 1),
		client.Put(formatReceipt(x.writer, x.number), []byte("paid"), client.WithExpiry(receiptExpiry)),
		client.Delete(formatReceipt(x.writer, x.number-keptReceiptCount)),
	}, client.WithIdempotencyKey(formatReceipt(x.writer, x.number)))
	return err
}

func startBank(t *testing.T, store *client.Client) *bank {
	b := &bank{}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range writerCount {
		random := rand.New(rand.NewPCG(uint64(writer), 0))
		writers.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				x := &transfer{writer: writer, number: number, source: random.IntN(accountCount), startTime: time.Now()}
				x.target = (x.source + 1 + random.IntN(accountCount-1)) % accountCount
				x.amount = 1 + random.Int64N(100)
				b.mutex.Lock()
				b.transfers[writer] = append(b.transfers[writer], x)
				b.mutex.Unlock()
				for x.submit(ctx, store) != nil {
					waitFor(ctx, 10*time.Millisecond)
					if ctx.Err() != nil {
						return
					}
				}
				b.mutex.Lock()
				x.endTime = time.Now()
				b.mutex.Unlock()
				waitFor(ctx, 5*time.Millisecond)
			}
		})
	}
	b.stop = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(b.stop)
	return b
}

// checkState requires that state is the effect of whole transfers. They are all that were acknowledged before from,
// and none that began after to.
func (b *bank) checkState(t *testing.T, state map[string]client.Entry, from, to time.Time) (last []*transfer) {
	t.Helper()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	balances := map[string]int64{}
	expected := map[string]string{}
	for writer, transfers := range b.transfers {
		count, _ := strconv.Atoi(string(state[formatCount(writer)].Value)) // An absent count is 0.
		if count < len(transfers) && !transfers[count].endTime.IsZero() {
			require.Greater(t, transfers[count].endTime, from.Add(-clockTolerance), "the state lacks a transfer")
		}
		for _, x := range transfers[:count] {
			balances[formatAccount(x.source)] -= x.amount
			balances[formatAccount(x.target)] += x.amount
			balances[formatCount(writer)]++
			expected[formatReceipt(writer, x.number)] = fmt.Sprint("paid until ", receiptExpiry.UnixMilli())
			delete(expected, formatReceipt(writer, x.number-keptReceiptCount))
		}
		if count > 0 {
			require.Less(t, transfers[count-1].startTime, to.Add(clockTolerance), "the state has a later transfer")
			last = append(last, transfers[count-1])
		}
	}
	for key, balance := range balances {
		expected[key] = fmt.Sprint(balance)
	}
	actual := map[string]string{}
	for key, entry := range state {
		actual[key] = string(entry.Value)
		if !entry.ExpiresAt.IsZero() {
			actual[key] += fmt.Sprint(" until ", entry.ExpiresAt.UnixMilli())
		}
	}
	require.Equal(t, expected, actual)
	return last
}

// checkCluster is checkState for a restored cluster, in which a repeat of a restored transfer must change nothing.
func (b *bank) checkCluster(t *testing.T, store *client.Client, from, to time.Time) {
	t.Helper()
	state := scanEntries(t, store)
	last := b.checkState(t, state, from, to)
	require.NotEmpty(t, last)
	for _, x := range last {
		require.NoError(t, x.submit(t.Context(), store))
	}
	require.Equal(t, state, scanEntries(t, store))
}

func scanEntries(t *testing.T, store *client.Client) map[string]client.Entry {
	entries := map[string]client.Entry{}
	for entry, err := range store.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		entries[entry.Key] = entry
	}
	return entries
}
