package upgradetest

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// hotCounterKeys are on different groups.
var hotCounterKeys = [...]string{"a/counter", "z/counter"}

// maxSalesPerScript is the number of sales after which the buyers wait for a script. A gateway of release 0.2.0 can
// starve one for as long as transactions write its keys, so its timeout would measure the host's speed.
const maxSalesPerScript = 200

// counterSale runs transactions that increment both of hotCounterKeys, and records their results.
type counterSale struct {
	t         *testing.T
	isStopped atomic.Bool
	buyers    errgroup.Group
	lastOrder atomic.Int64
	// ordersByTotal maps each value that the counters have had to its order.
	ordersByTotal sync.Map
	soldCount     atomic.Int64
	// scriptStartCounts maps the order of each running script to the soldCount at its start.
	scriptStartCounts sync.Map
}

func (s *counterSale) hasStarvingScript() bool {
	for _, startCount := range s.scriptStartCounts.Range {
		if s.soldCount.Load()-startCount.(int64) >= maxSalesPerScript {
			return true
		}
	}
	return false
}

// buyFunc runs one order, and returns the values of both counters.
type buyFunc func(order int64) (totals [2]int64, err error)

func (s *counterSale) startBuyers(buyerCount int, buy buyFunc) {
	for range buyerCount {
		s.buyers.Go(func() error {
			for !s.isStopped.Load() {
				if s.hasStarvingScript() {
					time.Sleep(time.Millisecond)
				} else if err := s.runOrder(buy); err != nil {
					s.isStopped.Store(true)
					return err
				}
			}
			return nil
		})
	}
}

// runOrder checks that both counters have one value, which no other order has had.
func (s *counterSale) runOrder(buy buyFunc) error {
	order := s.lastOrder.Add(1)
	totals, err := buy(order)
	if err != nil {
		return fmt.Errorf("order %d: %w", order, err)
	}
	if other, isTaken := s.ordersByTotal.LoadOrStore(totals[0], order); isTaken || totals[0] != totals[1] {
		return fmt.Errorf("order %d has totals %v, and order %d has the first of them", order, totals, other)
	}
	s.soldCount.Add(1)
	return nil
}

// buyThroughRedis runs transactions and scripts, whose coordinator is the gateway at address.
func (s *counterSale) buyThroughRedis(address string) {
	gateway := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: waitTimeout, DisableIdentity: true})
	defer func() { _ = gateway.Close() }()
	ctx := s.t.Context()
	buy := func(order int64) ([2]int64, error) {
		if order%2 == 0 {
			const script = "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}"
			s.scriptStartCounts.Store(order, s.soldCount.Load())
			defer s.scriptStartCounts.Delete(order)
			totals, err := gateway.Eval(ctx, script, hotCounterKeys[:]).Int64Slice()
			if err != nil {
				return [2]int64{}, err
			}
			return [2]int64(totals), nil
		}
		pipeline := gateway.TxPipeline()
		first := pipeline.Incr(ctx, hotCounterKeys[0])
		second := pipeline.Incr(ctx, hotCounterKeys[1])
		_, err := pipeline.Exec(ctx)
		return [2]int64{first.Val(), second.Val()}, err
	}
	var orders errgroup.Group
	orders.SetLimit(4)
	for range 40 {
		orders.Go(func() error { return s.runOrder(buy) })
	}
	require.NoError(s.t, orders.Wait())
}

func (s *counterSale) waitForSales(count int64) {
	expectedCount := s.soldCount.Load() + count
	waitUntil(s.t, "more sales", func() bool { return s.soldCount.Load() >= expectedCount || s.isStopped.Load() })
}

// newBuyer returns a function that sends each order through all of connections at once.
func (s *counterSale) newBuyer(connections ...*client.Client) buyFunc {
	return func(order int64) (totals [2]int64, err error) {
		seatKey := fmt.Sprintf("%c/seat/%d", "az"[order%2], order)
		operations := []client.Operation{
			client.Increment(hotCounterKeys[0], 1), client.Increment(hotCounterKeys[1], 1),
			client.Put(seatKey, nil, client.IfAbsent()),
		}
		firstIndex := rand.IntN(len(operations))
		operations = slices.Concat(operations[firstIndex:], operations[:firstIndex])
		idempotencyKey := client.WithIdempotencyKey(strconv.FormatInt(order, 10))
		var futures []*client.TransactionFuture
		for _, connection := range connections {
			futures = append(futures, connection.TransactAsync(s.t.Context(), operations, idempotencyKey))
		}
		for index, future := range futures {
			results, err := future.Wait()
			if errors.Is(err, client.ErrUnknownOutcome) { // The gateway has been killed during the commit.
				results, err = connections[index].Transact(s.t.Context(), operations, idempotencyKey)
			}
			if err != nil {
				return totals, err
			}
			for counter := range totals {
				value := results[(counter+len(operations)-firstIndex)%len(operations)].Value
				total, _ := strconv.ParseInt(string(value), 10, 64)
				if index > 0 && total != totals[counter] {
					return totals, fmt.Errorf("a repeat has total %d", total)
				}
				totals[counter] = total
			}
		}
		return totals, nil
	}
}

func connectClient(t *testing.T, config client.Config) *client.Client {
	config.Timeout = waitTimeout / 2
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// isBackupRefused runs the backup command of executable until it reports a refusal, or finds an instant without loans.
func (c mixedCluster) isBackupRefused(executable string) bool {
	command := exec.Command(executable, "backup", filepath.Join(c.t.TempDir(), "backup"), "--dir", c.Directory())
	diagnostics, err := command.StderrPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	for lines := bufio.NewScanner(diagnostics); lines.Scan(); {
		if strings.Contains(lines.Text(), "cannot capture transactions on hot keys") {
			return true
		}
	}
	return false
}

func TestPreviousReleaseSharesHotKeysWithThisOne(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousReleaseCommit)
	options := localcluster.Options{Groups: 2, NoAutoSplit: true, GatewayTimeout: waitTimeout / 4}
	c := mixedCluster{clustertest.Start(t, options), t}
	c.run("split", "m", "--to-group", "2")
	gateway := c.Processes[slices.IndexFunc(c.Processes, func(p *localcluster.Process) bool {
		return p.Role == localcluster.RoleGateway
	})]
	direct := connectClient(t, client.Config{Endpoints: c.Endpoints, Direct: true})
	relayed := connectClient(t, client.Config{Gateway: gateway.RelayAddress})
	s := &counterSale{t: t}
	t.Cleanup(func() {
		s.isStopped.Store(true)
		_ = s.buyers.Wait()
	})
	s.startBuyers(16, s.newBuyer(relayed))
	s.startBuyers(16, s.newBuyer(direct))
	s.startBuyers(8, s.newBuyer(direct, relayed))
	s.waitForSales(2000)
	s.buyThroughRedis(c.RedisAddress)
	waitUntil(t, "the refusal of a backup", func() bool { return c.isBackupRefused(previous) || s.isStopped.Load() })

	// The relayed client has loans in progress, which the gateway that replaces its own cannot decode.
	require.NoError(t, c.Kill(gateway.Name))
	restartProcess(t, c.Cluster, gateway.Name, previous)
	waitUntil(t, "the gateway to be ready", func() bool { return c.readPage(gateway.Name, "/readyz") != "" })
	s.buyThroughRedis(c.RedisAddress)
	s.waitForSales(200)
	s.isStopped.Store(true)
	require.NoError(t, s.buyers.Wait())
	for _, key := range hotCounterKeys {
		result, err := direct.Increment(t.Context(), key, 0)
		require.NoError(t, err)
		require.Equal(t, s.soldCount.Load(), result.Counter, key)
	}
}
